#!/usr/bin/python3
"""A function runs a text from a table, under a handler. It must find the session's prepared statement and its cursor in another store,
or be refused. CONTROL=1 stores plain queries."""
# Expected to fail.
from pair import pair
from rig import CONTROL

TEXTS = ("SELECT 1", "SELECT 2") if CONTROL else ("EXECUTE mine", "FETCH cur")
SCHEMA = f"""CREATE TABLE a_t (id int PRIMARY KEY); INSERT INTO a_t VALUES (2);
CREATE TABLE jobs (id int, command text); INSERT INTO jobs VALUES (1, '{TEXTS[0]}'), (2, '{TEXTS[1]}');
CREATE FUNCTION run(job int) RETURNS text LANGUAGE plpgsql AS $$ DECLARE got text;
BEGIN EXECUTE (SELECT command FROM jobs WHERE id = job) INTO got; RETURN got; EXCEPTION WHEN OTHERS THEN RETURN 'none'; END $$"""

with pair(SCHEMA, s2="") as p:
    p.both("PREPARE mine AS SELECT 1")
    for job in (1, 2):
        p.both("BEGIN; DECLARE cur CURSOR FOR TABLE a_t")
        p.compare(f"SELECT run({job})", may_refuse=not CONTROL)
        p.both("ROLLBACK")
    p.finish()
