#!/usr/bin/python3
"""A row that a read has shown survives a failover, although pg_cancel_backend was called through a router on its writer, which was
waiting for the standbys. HOW=direct calls it on the store itself, and HOW=kill signals the process. CONTROL=1 sends no signal.
"""
import os
import pathlib
import signal
import sys
import time

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from helpers import Background, Isolation, busy
from rig import CONTROL, answer, cluster, connect, send, verdict

HOW = os.environ.get("HOW")

with cluster("shared") as c:
    dsn, other = c.routers()
    writer, reader = connect(other), connect(dsn)
    writer.execute("CREATE TABLE t (id int)")
    if HOW == "quiet":
        writer = connect(c.primary("shared")["dsn"], options="-c log_min_messages=error")
    with busy(dsn, "SELECT count(*) FROM t"):
        kill = "SELECT pg_cancel_backend(pid) FROM pg_stat_activity WHERE wait_event = 'SyncRep' AND usename = 'app'"
        if HOW == "kill":
            kill = kill.replace("pg_cancel_backend(pid)", "pid")
        operator = connect(c.primary("shared")["dsn"] if HOW else dsn)
        operator.execute(kill + " AND false")
        fault = Isolation(c, "shared")
        fault.cut()
        insert = Background(lambda: writer.execute("BEGIN; INSERT INTO t VALUES (7); COMMIT").statusmessage)
        end = time.monotonic() + 0.3

        def cancel() -> None:
            hit = []
            while not CONTROL and time.monotonic() < end and not hit:
                hit = answer(operator, kill)
            if HOW == "kill":
                send([pid for pid, in hit], signal.SIGINT)

        Background(cancel).join(0.3)
        read = Background(lambda: answer(reader, "TABLE t"))
        read.join(0.2)
        fault.lose()
        read.join(30)
        insert.join(30)
    final = answer(connect(dsn), "TABLE t")
    verdict(read.result != [(7,)] or final == [(7,)], f"read {read.result}; after the failover {final}")
