#!/usr/bin/python3
"""A cancel request that a store is slow to take never stops another client's statement.

The postmaster is paused for over a second just as a statement times out. CONTROL=1 does not pause it.
"""
import pathlib
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
import signal
import threading

from rig import CONTROL, answer, cluster, connect, send, verdict

with cluster("shared", nodes=1, routers=1) as c:
    dsn, postmaster = c.routers()[0], c.primary("shared")["postgres_pid"]
    first, second = connect(dsn), connect(dsn)
    first.execute("CREATE TABLE t (k int)")
    first.execute("SET statement_timeout = '100ms'")
    if not CONTROL:
        c.paused = [postmaster]
        send(c.paused, signal.SIGSTOP)
    answer(first, "SELECT pg_sleep(0.3)")
    threading.Timer(0.4, c.resume).start()
    got = answer(second, "INSERT INTO t SELECT 1 FROM pg_sleep(1.5)")
    verdict(got == "INSERT 0 1", f"expected INSERT 0 1 for the other client, got {got}")
