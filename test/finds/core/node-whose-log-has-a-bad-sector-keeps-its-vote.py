#!/usr/bin/python3
"""One sector of the primary's log goes bad, and its PostgreSQL crashes. One standby lags, and the other, which has every commit, is paused.
The two that answer elect a primary without the commits that follow the bad sector, and the third is then rewound. Breaks P1: only one disk has gone back.

A seal on disk ends at the first bad record (internal/node/wal/scan.go). The node loses its vote only if that is before its last checkpoint
(Inspect in internal/node/postgres/data.go), and not if it is short of the position that it has itself read from the running server.

CONTROL=1 leaves the sector alone.
"""
import contextlib
import pathlib
import signal
import sys
import time

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
import psycopg
from rig import CONTROL, cluster, connect, send, verdict

ORDERS = 5


def count(patience: float) -> int | None:
    deadline = time.monotonic() + patience
    while time.monotonic() < deadline:
        with contextlib.suppress(psycopg.Error), connect(dsn, connect_timeout=10) as conn:
            return conn.execute("SELECT count(*) FROM orders").fetchone()[0]
        time.sleep(0.2)
    return None


with cluster("shared", routers=1) as c:
    dsn = c.routers()[0]
    connect(dsn).execute("CREATE TABLE orders (id int); CREATE TABLE filler (n int)")
    while c("status", "--check-members", check=False).returncode:
        time.sleep(0.2)
    primary = c.primary("shared")
    lagging, current = (node["name"] for node in c.nodes("shared") if node["name"] != primary["name"])
    direct = connect(primary["dsn"])
    direct.execute("CHECKPOINT")
    c.pause(lagging)
    direct.execute("SELECT pg_terminate_backend(pid, 30000) FROM pg_stat_replication WHERE application_name = %s", [lagging])
    direct.execute("SELECT pg_switch_wal()")
    direct.execute("INSERT INTO filler SELECT generate_series(1, 1000)")
    segment, offset = direct.execute("SELECT * FROM pg_walfile_name_offset(pg_current_wal_flush_lsn() - 30000)").fetchone()
    with connect(dsn) as conn:
        for n in range(ORDERS):
            conn.execute("INSERT INTO orders VALUES (%s)", [n])
    if not CONTROL:
        with (c.dir / "data" / primary["name"] / "data" / "pg_wal" / segment).open("r+b") as file:
            file.seek(offset // 8192 * 8192 + 4096)
            file.write(b"\xff" * 512)

    woken = list(c.paused)
    c.pause(current)
    send([direct.info.backend_pid], signal.SIGKILL)  # as when memory runs out
    with contextlib.suppress(psycopg.Error):
        while True:
            connect(primary["dsn"], connect_timeout=10).close()
            time.sleep(0.05)
    send(woken, signal.SIGCONT)
    c.paused = c.paused[len(woken):]
    first = count(45)  # a store that waits for the third node is right
    c.resume()
    last = count(90)
    verdict(first in (None, ORDERS) and last == ORDERS, f"expected {ORDERS} acknowledged orders, got {first}, and {last} once every node was back")
