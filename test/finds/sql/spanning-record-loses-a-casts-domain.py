#!/usr/bin/python3
# Expected to fail.
"""In a function that uses two stores, a record's field that comes from a cast to a domain has the domain's base type. CONTROL=1 moves nothing."""
from pair import pair
from rig import CONTROL

with pair("CREATE DOMAIN positive AS int CHECK (VALUE > 0); CREATE TABLE a_t (n int); CREATE TABLE log (n int); INSERT INTO a_t VALUES (1)", s1="" if CONTROL else "a_*", s2="") as p:
    p.both("""CREATE FUNCTION f() RETURNS text LANGUAGE plpgsql AS $$ DECLARE r record;
        BEGIN INSERT INTO log VALUES (1); UPDATE a_t SET n = n + 1 RETURNING n::positive AS n INTO r; RETURN pg_typeof(r.n)::text; END $$""")
    p.compare("SELECT f()")
    p.finish()
