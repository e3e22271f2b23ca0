#!/usr/bin/python3
"""A store loses its power while both standbys are writing log that they have not flushed. Each disk keeps that but for one block. Nothing that was
acknowledged or replayed is missing, so each could stream on from there. Both are cloned instead, beside their old data. The store serves nothing
until one has a whole copy, and never if their disks are over half full.

Cause: align in internal/node/follow.go clones any log with a gap, also one that the primary's continues, and whose tables are not ahead of it.
CONTROL=1 loses the blocks after that one too.
"""
import contextlib
import pathlib
import signal
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
import psycopg
from rig import CONTROL, cluster, connect, send, verdict
from stores.helpers import until

PAGE, SEGMENT = 8192, 4 << 20


def orders() -> list[tuple[int]]:
    with contextlib.suppress(psycopg.Error), connect(dsn, connect_timeout=10) as conn:
        return conn.execute("SELECT count(*) FROM orders").fetchall()
    return []


def tear(segment: str, offset: int) -> None:
    files = {name: c.dir / "data" / name / "data" / "pg_wal" / segment for name in names}
    tail, lost = files[primary["name"]].read_bytes()[:offset + 8 * PAGE], (offset // PAGE + 2) * PAGE
    for name in standbys:
        with files[name].open("r+b") as file:
            file.write(tail[:lost] if CONTROL else tail[:lost] + bytes(4096) + tail[lost + 4096:])


def clones(name: str) -> int:
    return (c.dir / "logs" / f"{name}.log").read_text().count("method=clone")


with cluster("shared", routers=1) as c:
    connect(dsn := c.routers()[0]).execute("CREATE TABLE orders (id int); CREATE TABLE filler (n int); INSERT INTO orders VALUES (1)")
    until(lambda: not c("status", "--check-members", check=False).returncode, 180, "the store is not whole")
    primary, names = c.primary("shared"), [node["name"] for node in c.nodes("shared")]
    standbys, unflushed = [name for name in names if name != primary["name"]], None
    pids = [pid for name in standbys for pid in c.pids(name)]
    with contextlib.suppress(psycopg.Error):  # a primary soon steps down without its standbys
        direct = connect(primary["dsn"])
        send(pids, signal.SIGSTOP)
        c.paused = pids
        flushed = direct.execute("SELECT * FROM pg_walfile_name_offset(pg_current_wal_flush_lsn())").fetchone()
        direct.execute("BEGIN; INSERT INTO filler SELECT generate_series(1, 3000); SELECT pg_switch_wal()")
        unflushed = flushed
    send(pids, signal.SIGKILL)
    c.paused = []
    send(c.pids(primary["name"]), signal.SIGKILL)
    for name in names:
        c("dev", "stop", name, "--dir", c.dir)
    if unflushed and unflushed[1] + 8 * PAGE <= SEGMENT:
        with contextlib.suppress(FileNotFoundError):  # a standby had not begun that segment
            tear(*unflushed)
    before = list(map(clones, standbys))
    c("dev", "up", "--dir", c.dir, check=False)
    until(orders, 180, "the store does not come back")
    cloned = [name for name, earlier in zip(standbys, before) if clones(name) > earlier]
    verdict(cloned != standbys, f"expected the store to come back without waiting for a clone; it cloned {cloned}")
