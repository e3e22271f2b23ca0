#!/usr/bin/python3
# Expected to fail.
"""Five rarer cases in which a function that spans stores gives another answer than one PostgreSQL, and no error of cleave's. CONTROL=1 moves nothing.

Breaks T1 and W2. Each case has its cause, in internal/cross/routine unless it says otherwise.
"""
from pair import pair
from rig import CONTROL, answer

SPAN = "PERFORM FROM a_t; PERFORM FROM log;"
SCHEMA = f"""
CREATE TABLE a_t (id int); INSERT INTO a_t VALUES (1), (2); CREATE TABLE log (entry text); CREATE TYPE item AS (sku int, code varchar(3));

-- limit, in call.go, asks for one row, where PL/pgSQL asks for two under plpgsql.extra_errors.
CREATE FUNCTION any_id() RETURNS int LANGUAGE plpgsql AS $$ DECLARE n int; BEGIN {SPAN} SELECT id INTO n FROM a_t ORDER BY id; RETURN n; END $$;

-- argumentsFor, in function.go, casts explicitly, which cuts a field that is too long.
CREATE FUNCTION code_of(i item) RETURNS text LANGUAGE plpgsql AS $$ BEGIN {SPAN} RETURN i.code; END $$;

-- An argument of type name gives all of a function's text variables its collation, C. Invoked, in function.go, only looks for COLLATE.
CREATE FUNCTION shout(who text, s text) RETURNS text LANGUAGE plpgsql AS $$ BEGIN {SPAN} RETURN upper(s); END $$;

-- A handler catches the router's own 54001 at depth 200: causedByCleave, in internal/router/state/blame.go, does not list it.
CREATE FUNCTION depth(n int) RETURNS int LANGUAGE plpgsql AS $$ DECLARE d int := 0; BEGIN IF n > 0 THEN d := depth(n - 1); ELSE {SPAN} END IF; RETURN d + 1; END $$;
CREATE FUNCTION safe_depth(n int) RETURNS int LANGUAGE plpgsql AS $$ BEGIN RETURN depth(n); EXCEPTION WHEN OTHERS THEN RETURN -1; END $$;

-- The arguments are a statement of their own (Invocation.Run), which has another statement_timestamp() than its transaction's first.
CREATE FUNCTION is_first(t timestamptz) RETURNS bool LANGUAGE plpgsql AS $$ BEGIN {SPAN} RETURN t = now(); END $$
"""

with pair(SCHEMA, s1="" if CONTROL else "a_*", s2="") as p:
    p.compare("SELECT code_of(ROW(1, 'abcdef' || current_user))")
    p.compare("SELECT shout(current_user, 'é')")
    if (got := answer(p.ours, "SELECT safe_depth(250)")) not in ("ERROR 54001", "ERROR 54000", "ERROR 0A000"):
        p.judge("SELECT safe_depth(250)", answer(p.theirs, "SELECT safe_depth(250)"), got)
    p.compare("SELECT is_first(statement_timestamp())")
    p.both("SET plpgsql.extra_errors = 'too_many_rows'")
    p.compare("SELECT any_id()")
    p.finish()
