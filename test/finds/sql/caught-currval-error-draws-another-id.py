#!/usr/bin/python3
"""Stored code that asks for currval sees the session's value or is refused, even if it catches errors. It never stores another (T1, S15).

"currval, or else nextval" is a usual way to give a session's rows one batch number. The control sends all in one transaction.
"""
from pair import REFUSED, pair
from rig import CONTROL, answer

SCHEMA = """CREATE SEQUENCE batches; CREATE SEQUENCE others;
CREATE FUNCTION batch() RETURNS bigint LANGUAGE plpgsql AS $$
BEGIN RETURN currval('batches'); EXCEPTION WHEN object_not_in_prerequisite_state THEN RETURN nextval('batches'); END $$;
CREATE FUNCTION latest(fresh bool) RETURNS bigint LANGUAGE plpgsql AS $$
BEGIN IF fresh THEN PERFORM nextval('batches'); END IF; RETURN lastval(); EXCEPTION WHEN OTHERS THEN RETURN -1; END $$;
CREATE FUNCTION run(query text, OUT n bigint) LANGUAGE plpgsql AS $$ BEGIN EXECUTE query INTO n; END $$;
CREATE FUNCTION try(query text, OUT n bigint) LANGUAGE plpgsql AS $$ BEGIN EXECUTE query INTO n; EXCEPTION WHEN OTHERS THEN n := -1; END $$;
CREATE TABLE imports (line int, batch bigint DEFAULT batch());
CREATE PROCEDURE load() LANGUAGE plpgsql AS $$ BEGIN INSERT INTO imports (line) VALUES (9); COMMIT; END $$"""
INSERT, DRAW = "INSERT INTO imports (line) VALUES (1) RETURNING batch", "SELECT nextval('batches')"
MUST_WORK = [["SELECT nextval('others')", INSERT], [DRAW, "SELECT latest(true)", "SELECT latest(true)", "SELECT lastval(), currval('batches')"],
             [DRAW, "BEGIN", DRAW, INSERT, INSERT, "SELECT latest(false)", "SELECT currval('batches')", "COMMIT"]]
ASKS = [INSERT, "SELECT latest(false)", "SELECT run('SELECT bat' || 'ch()')", "SELECT try('SELECT currval(''batches'')')"]

with pair(SCHEMA, "", "") as p:
    for ask in ASKS + ([] if CONTROL else ["CALL load()"]):
        for sql in ["BEGIN", DRAW, ask, "COMMIT"] if CONTROL else [DRAW, ask]:
            p.compare(sql)
    for statements in MUST_WORK:
        for sql in ["DISCARD SEQUENCES", *statements]:
            p.compare(sql, may_refuse=False)
    p.compare("SELECT * FROM imports ORDER BY 1, 2")
    answer(p.ours, DRAW)
    p.judge("the refusal's code", REFUSED, answer(p.ours, "SELECT latest(false)"))
    p.finish()
