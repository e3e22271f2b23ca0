#!/usr/bin/python3
"""pg_cancel_backend of the process id that the login gave to the driver cancels its statement.

Knex cancels a query that way when it times out. CONTROL=1 asks pg_backend_pid() for the id.
"""
import pathlib
import sys
import threading
import time

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from rig import CONTROL, answer, cluster, connect, plain, verdict


def outcome(dsn: str) -> list[object]:
    client, other, told = connect(dsn), connect(dsn), []
    client.execute("CREATE TABLE t (k int)")
    pid = answer(client, "SELECT pg_backend_pid()")[0][0] if CONTROL else client.info.backend_pid
    write = threading.Thread(target=lambda: told.append(answer(client, "INSERT INTO t SELECT 1 FROM pg_sleep(5)")))
    write.start()
    time.sleep(2)
    signalled = answer(other, "SELECT pg_cancel_backend(%s)", [pid])
    write.join()
    return [signalled, told[0], answer(other, "SELECT count(*) FROM t")]


with cluster("shared,s1", nodes=1, routers=1) as c, plain() as reference:
    got, expected = outcome(c.routers()[0]), outcome(reference)
    verdict(got == expected, f"expected {expected}, got {got} (signalled, the write's answer, rows)")
