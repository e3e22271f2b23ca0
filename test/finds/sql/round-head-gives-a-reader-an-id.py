#!/usr/bin/python3
"""Some table has a deferred trigger with dynamic SQL. A transaction that calls a function with dynamic SQL, and writes nothing, is shown to have an id. Breaks T1."""
import pathlib
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from rig import CONTROL, answer, cluster, connect, plain, verdict

SCHEMA = """CREATE TABLE a (k int PRIMARY KEY); CREATE TABLE b (k int PRIMARY KEY);
    CREATE FUNCTION dynamic() RETURNS int LANGUAGE plpgsql AS $$BEGIN EXECUTE 'SELECT ' || 1; RETURN 1; END$$;
    CREATE FUNCTION verify() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN EXECUTE format('SELECT FROM %I', TG_TABLE_NAME); RETURN NULL; END$$;
    CREATE CONSTRAINT TRIGGER verify AFTER INSERT ON b INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION verify()"""
STATEMENTS = ["BEGIN", "SELECT 1" if CONTROL else "SELECT dynamic()", "SELECT txid_current_if_assigned() IS NULL", "COMMIT"]

with cluster("shared,s1", nodes=1, routers=1) as c, plain() as reference:
    ours, theirs = connect(c.routers()[0]), connect(reference)
    for db in (ours, theirs):
        db.execute(SCHEMA)
    c.split("g", "b", "s1")
    got, expected = ([answer(db, sql) for sql in STATEMENTS] for db in (ours, theirs))
    verdict(got == expected, f"expected {expected}, got {got}")
