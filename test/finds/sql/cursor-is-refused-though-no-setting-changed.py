#!/usr/bin/python3
"""Between DECLARE and the first FETCH of a cursor over two stores comes any dynamic SQL (as in an audit trigger), a DO block, or a function's set_config of
an unrelated name. The FETCH gets 0A000, "a setting has changed", though none has. Breaks Q2. The build before 7c89ef5e answers.

Cause: LearnSettings logs role and session_authorization after every such statement, changed or not, and BeginReading goes by the names in the log.
CONTROL=1 leaves the dynamic SQL out.
"""
import pathlib
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from rig import CONTROL, answer, cluster, connect, plain, verdict

SCHEMA = """CREATE TABLE a (k int PRIMARY KEY); CREATE TABLE b (k int PRIMARY KEY); INSERT INTO a VALUES (1); INSERT INTO b VALUES (1);
    CREATE FUNCTION dynamic() RETURNS int LANGUAGE plpgsql AS $$BEGIN EXECUTE 'SELECT ' || 1; RETURN 1; END$$"""
STATEMENTS = ["BEGIN", "DECLARE c CURSOR FOR SELECT k FROM a JOIN b USING (k)", "SELECT 1" if CONTROL else "SELECT dynamic()", "FETCH c", "COMMIT"]

with cluster("shared,s1", nodes=1, routers=1) as c, plain() as reference:
    ours, theirs = connect(c.routers()[0]), connect(reference)
    for db in (ours, theirs):
        db.execute(SCHEMA)
    c.split("g", "b", "s1")
    got, expected = ([answer(db, sql) for sql in STATEMENTS] for db in (ours, theirs))
    verdict(got == expected, f"expected {expected}, got {got}")
