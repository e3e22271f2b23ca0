#!/usr/bin/python3
"""A client prepares statements of 1 MB, and never closes them. It gets 53200 before the router is full, while others still prepare theirs.

Its room comes back when it closes them, or leaves. A router used to keep any number.
"""
import time

from memory import cluster, connect, verdict
from psycopg import pq

MOST = 300


def prepare(conn, n: int, size: int) -> str:
    return (conn.pgconn.prepare(b"p%d" % n, b"SELECT %d -- " % n + b"x" * size).error_field(pq.DiagnosticField.SQLSTATE) or b"").decode()


def fill(conn) -> tuple[int, str]:
    return next(((n, code) for n in range(MOST) if (code := prepare(conn, n, 1_000_000))), (MOST, ""))


with cluster("shared", nodes=1, routers=1) as c:
    leaking, modest, heir = (connect(c.routers()[0]) for _ in range(3))
    first = fill(leaking)
    others = {prepare(modest, n, 10_000) for n in range(120)}
    modest.execute("DEALLOCATE ALL")
    leaking.execute("DEALLOCATE ALL")
    second = fill(leaking)
    leaking.close()
    deadline = time.monotonic() + 60
    while (late := prepare(heir, 0, 5_000_000)) and time.monotonic() < deadline:
        time.sleep(0.1)
    verdict(first[0] > 100 and first[1] == "53200" and second == first and others == {""} and not late,
            f"expected 53200 twice at the same count, and no other error; got {first}, {second}, {others} and {late!r}")
