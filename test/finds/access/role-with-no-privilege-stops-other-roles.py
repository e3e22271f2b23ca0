#!/usr/bin/python3
# Expected to fail.
"""A role with no privilege at all uses the locks of cleave through a router, in a transaction that it leaves open. (1) Dynamic SQL
reaches schema cleave, and cleave.pass_gate() stops the REPEATABLE READ reads of every other role. (2) An advisory lock on a key of
cleave stops all DDL.

The control calls a built-in function, and locks another key.
"""
import pathlib
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent))
import psycopg
from roles import PASSWORD, everywhere, login
from rig import CONTROL, answer, cluster, connect, verdict

CALL = "DO $$ BEGIN EXECUTE format('SELECT %I.%I()', " + ("'pg_catalog', 'pi'" if CONTROL else "'cleave', 'pass_gate'") + "); END $$"
LOCK = "SELECT pg_advisory_xact_lock(hashtextextended(" + ("'marker'" if CONTROL else "'cleave ddl'") + ", 0))"
CASES = {"a read": (CALL, "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT * FROM a JOIN b USING (id); COMMIT"), "DDL": (LOCK, "CREATE TABLE another ()")}

with cluster("shared,s1", nodes=1) as c:
    router = c.routers()[0]
    everywhere([router], f"CREATE ROLE guest LOGIN PASSWORD '{PASSWORD}'; CREATE TABLE a (id int); CREATE TABLE b (id int)")
    c.split("g", "b", "s1")
    got = {}
    for name, (hold, work) in CASES.items():
        with login(router, "guest") as guest, connect(router) as other:
            guest.execute("BEGIN")
            answer(guest, hold)
            other.execute("SET statement_timeout = '15s'")
            try:
                other.execute(work)
                got[name] = "done"
            except psycopg.Error as error:
                got[name] = f"ERROR {error.sqlstate}"
            guest.execute("ROLLBACK")
    verdict(set(got.values()) == {"done"}, f"expected the work of another role to be done within 15 s, got {got}")
