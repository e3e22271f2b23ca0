#!/usr/bin/python3
"""A function sets the session's role. The transaction leaves that role locally, and calls set_config in another store. After COMMIT the session has
its login's role, where PostgreSQL has the function's. Breaks E1 and T1.

Cause: the other store's local values are logged as settings that it may have set, and Keeper.dropOverridden lets them override the first's.
CONTROL=1 stays in the first store.
"""
import pathlib
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from rig import CONTROL, answer, cluster, connect, plain, verdict

SCHEMA = """CREATE TABLE a (k int PRIMARY KEY); CREATE TABLE b (k int PRIMARY KEY); INSERT INTO a VALUES (1); INSERT INTO b VALUES (1); CREATE ROLE tenant;
    CREATE FUNCTION run(s text) RETURNS int LANGUAGE plpgsql AS $$BEGIN EXECUTE s; RETURN 1; END$$"""
STATEMENTS = ["BEGIN", "SELECT run('SET ROLE tenant')", "SELECT set_config('role', 'none', true)",
              "SELECT set_config('timezone', 'EST', true) FROM " + ("a" if CONTROL else "b"), "SELECT k FROM a", "COMMIT", "SELECT current_user"]

with cluster("shared,s1", nodes=1, routers=1) as c, plain() as reference:
    ours, theirs = connect(c.routers()[0]), connect(reference)
    for db in (ours, theirs):
        db.execute(SCHEMA)
    c.split("g", "b", "s1")
    got, expected = ([answer(db, sql) for sql in STATEMENTS] for db in (ours, theirs))
    verdict(got == expected, f"expected {expected}, got {got}")
