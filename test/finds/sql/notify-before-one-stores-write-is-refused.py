#!/usr/bin/python3
# Expected to fail.
"""A transaction may send NOTIFY and then write one moved table whose trigger notifies too (S14). CONTROL=1 swaps the statements.
"""
from pair import pair
from rig import CONTROL

SCHEMA = """CREATE TABLE a_jobs (id int);
CREATE FUNCTION wake() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN NOTIFY jobs; RETURN NULL; END $$;
CREATE TRIGGER wake AFTER INSERT ON a_jobs EXECUTE FUNCTION wake();
CREATE TABLE a_quiet (id int); CREATE TABLE log (id int); CREATE TRIGGER wake AFTER INSERT ON a_quiet FOR EACH ROW WHEN (NEW.id < 0) EXECUTE FUNCTION wake()"""
STEPS = ["NOTIFY cache", "INSERT INTO a_jobs VALUES (1)"]

with pair(SCHEMA, s2="") as p:
    for sql in ["BEGIN", *(STEPS[::-1] if CONTROL else STEPS), "COMMIT"]:
        p.compare(sql, may_refuse=False)
    p.compare("NOTIFY cache; INSERT INTO a_quiet VALUES (1); INSERT INTO log VALUES (1)", may_refuse=False)  # a fix must leave this working
    p.finish()
