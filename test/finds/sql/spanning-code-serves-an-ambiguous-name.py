#!/usr/bin/python3
# Expected to fail.
"""A function that uses two stores has a variable with the name of an ON CONFLICT column. It runs, where PostgreSQL gives 42702. CONTROL=1 moves nothing."""
from pair import pair
from rig import CONTROL

with pair("CREATE TABLE a_t (id int PRIMARY KEY); CREATE TABLE log (n int)", s1="" if CONTROL else "a_*", s2="") as p:
    p.both("""CREATE FUNCTION f() RETURNS int LANGUAGE plpgsql AS $$ DECLARE id int := 1;
        BEGIN INSERT INTO log VALUES (1); INSERT INTO a_t VALUES (2) ON CONFLICT (id) DO NOTHING; RETURN 1; END $$""")
    p.compare("SELECT f()")
    p.finish()
