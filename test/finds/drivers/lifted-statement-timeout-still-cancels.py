#!/usr/bin/python3
"""A session that has asked for pg_backend_pid() can lift its statement_timeout in a transaction that began in another store.

CONTROL=1 does not ask.
"""
import pathlib
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from rig import CONTROL, answer, cluster, connect, verdict

with cluster("shared,s1", nodes=1, routers=1) as c:
    conn = connect(c.routers()[0])
    conn.execute("CREATE TABLE t (k int); INSERT INTO t VALUES (1)")
    c.split("g", "t", "s1")
    if not CONTROL:
        conn.execute("SELECT pg_backend_pid()")
    conn.execute("SET statement_timeout = '1s'")
    conn.execute("BEGIN; SELECT FROM t; SET LOCAL statement_timeout = 0")
    got = answer(conn, "UPDATE t SET k = 2 FROM pg_sleep(1.5)")
    verdict(got == "UPDATE 1", f"expected UPDATE 1, got {got}")
