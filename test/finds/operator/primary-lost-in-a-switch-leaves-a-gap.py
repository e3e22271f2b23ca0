#!/usr/bin/python3
"""A primary is lost while it sends the zeros that follow a switch record, as each restore point makes it do. Its successor goes on in the
next segment, and PostgreSQL never marks the unfinished one for the archive. A later point must still be restored."""
import contextlib
import signal
import sys
import threading

sys.dont_write_bytecode = True
from archive_kit import repository, restore, start_archive, stop, try_point, until, whole
from rig import answer, cluster, connect, send, verdict

import psycopg


def switch(dsn):
    """The stream is then nearly all zeros."""
    with contextlib.suppress(psycopg.Error), connect(dsn) as conn:
        for _ in range(100):
            conn.execute("SELECT pg_logical_emit_message(false, '', ''), pg_switch_wal()")
            switched.release()


with repository() as conf, cluster("shared", nodes=3, routers=1) as c:
    dsn = c.routers()[0]
    start_archive(c, conf)
    until(lambda: try_point(c), 300)
    for _ in range(3):
        primary, switched = until(lambda: c.primary("shared")), threading.Semaphore(0)
        pids = c.pids(primary["name"])
        threading.Thread(target=switch, args=[primary["dsn"]], daemon=True).start()
        for _ in range(3):
            switched.acquire(timeout=10)
        send(pids[::-1], signal.SIGKILL)
        stop(c, primary["name"])
        c.start(primary["name"])
        whole(c)
    until(lambda: connect(dsn).execute("CREATE TABLE IF NOT EXISTS orders AS SELECT 1"))
    point = until(lambda: try_point(c, 150), 300)
    got = restore(c, conf, point) or answer(connect(dsn), "TABLE orders")
    verdict(got == [(1,)], f"expected the order [(1,)] from the confirmed point {point}, got {got}")
