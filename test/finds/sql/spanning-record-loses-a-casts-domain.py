#!/usr/bin/python3
"""In a function that uses two stores, a record's field had its domain's base type. CONTROL=1 moves nothing."""
from pair import pair
from rig import CONTROL

SCHEMA = """CREATE DOMAIN positive AS int NOT NULL CHECK (VALUE > 0); CREATE DOMAIN few AS positive[]; CREATE TYPE box AS (p positive);
    CREATE TABLE a_t (n int, p positive); CREATE TABLE log (n int); INSERT INTO a_t VALUES (1, 1);
    CREATE FUNCTION made(int) RETURNS positive LANGUAGE sql RETURN $1"""

with pair(SCHEMA, s1="" if CONTROL else "a_*", s2="") as p:
    for fills in (
        "UPDATE a_t SET n = n + 1 RETURNING n::positive AS n INTO r;",
        "SELECT made(n) AS n, pg_sleep(0) INTO r FROM a_t;",
        "SELECT v AS n INTO r FROM a_t;",
        "SELECT (ROW(a.p)::box).p AS n INTO r FROM a_t a;",
        "SELECT ARRAY[a.p] AS n INTO r FROM a_t a;",
        "SELECT ARRAY[a.p]::few AS n INTO r FROM a_t a;",
        "SELECT b.p AS n INTO r FROM a_t a LEFT JOIN a_t b ON false;",
        "SELECT a.p AS n INTO r FROM a_t a WHERE false;",
        "WITH w AS (UPDATE a_t a SET n = 1 RETURNING a.p) SELECT w.p AS n INTO r FROM w;",
        "FOR r IN SELECT a.p AS n FROM a_t a LOOP END LOOP;",
        "SELECT a.p AS n INTO r FROM a_t a; r.n := 0;",
    ):
        p.both(f"""CREATE OR REPLACE FUNCTION f() RETURNS text LANGUAGE plpgsql AS $$ DECLARE r record; v positive := 3;
            BEGIN INSERT INTO log VALUES (1); {fills} RETURN concat(pg_typeof(r.n), ' ', r.n); END $$""")
        p.compare("SELECT f()", may_refuse=False)
    p.finish()
