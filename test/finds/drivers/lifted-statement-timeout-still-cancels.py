#!/usr/bin/python3
# Expected to fail.
"""A session that has asked for pg_backend_pid() lifts its statement_timeout in a transaction that began in another store.
Its connection to the first store, which sleeps meanwhile to hear signals, keeps the old limit. When that passes, the router
cancels the statement 'due to user request'. Breaks S6, S20 and T1."""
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
