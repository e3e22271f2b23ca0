#!/usr/bin/python3
"""Dynamic SQL that reads source or reset_val of pg_settings is refused, since those would describe the pooled connection. Its other columns are answered.

Breaks the rule of one PostgreSQL's answer. Cause: the router refused those columns only in the plain code of a function or view.
CONTROL=1 sends the query by itself."""
from pair import REFUSED, pair
from rig import CONTROL, answer, connect

QUERY = "SELECT source || reset_val FROM pg_settings WHERE name = 'work_mem'"
with pair(f"""CREATE FUNCTION ask(query text) RETURNS text LANGUAGE plpgsql AS $$ DECLARE result text; BEGIN EXECUTE query INTO result; RETURN result; END $$;
    CREATE FUNCTION own() RETURNS text LANGUAGE plpgsql AS $$ DECLARE result text; BEGIN EXECUTE $q${QUERY}$q$ INTO result; RETURN result; END $$;
    CREATE FUNCTION whole() RETURNS text LANGUAGE plpgsql AS $$ DECLARE r record; BEGIN
        EXECUTE $q$SELECT * FROM pg_settings WHERE name = 'work_mem'$q$ INTO r; RETURN r.source; END $$""", s1="", s2="") as p:
    conns = [connect(dsn, options="-c work_mem=7MB") for dsn in p.dsns]
    for statement in [(QUERY,)] if CONTROL else [(f"SELECT ask($${QUERY}$$)",), ("SELECT ask(%s)", [QUERY]), ("SELECT own()",), ("SELECT whole()",)]:
        got, expected = (answer(conn, *statement) for conn in conns)
        if got != REFUSED:
            p.judge(statement[0], expected, got)
    for sql in "SELECT ask($$SELECT setting FROM pg_settings WHERE name = 'work_mem'$$)", "SELECT ask('SELECT 1') || source FROM pg_settings WHERE name = 'work_mem'":
        got, expected = (answer(conn, sql) for conn in conns)
        p.judge(sql, expected, got)
    p.finish()
