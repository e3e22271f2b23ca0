#!/usr/bin/python3
"""A store loses its power while both standbys are writing log that they have not flushed, and each disk loses one block of that. Their recovery then takes
15 s, as a large store's does; a pause stands in for that. They are taken to be stuck at the gap, which they have yet to reach, and are cloned.
The store serves nothing meanwhile.

Cause: gapWatch in internal/node/damage.go asks neither whether replay has reached the gap nor whether the primary has sent that part again.
CONTROL=1 lets them recover at once.
"""
import contextlib
import pathlib
import signal
import sys
import time
from concurrent.futures import ThreadPoolExecutor

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
import psycopg
from rig import CONTROL, cluster, connect, having_title, send, verdict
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
            file.write(tail[:lost] + bytes(4096) + tail[lost + 4096:])


def slow_recovery(name: str) -> None:
    deadline = time.monotonic() + 30
    while time.monotonic() < deadline and not CONTROL:
        with contextlib.suppress(OSError, ValueError, IndexError):
            pid, data = (c.dir / "data" / name / "data" / "postmaster.pid").read_text().splitlines()[:2]
            children = pathlib.Path(f"/proc/{pid}/task/{pid}/children").read_text().split() if having_title([int(pid)], data) else []
            if startup := having_title(list(map(int, children)), "startup recovering"):
                send(startup, signal.SIGSTOP)
                time.sleep(15)
                send(having_title(startup, "startup recovering"), signal.SIGCONT)
                return
        time.sleep(0.002)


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
    with ThreadPoolExecutor(2) as pool:
        pool.map(slow_recovery, standbys)
        c("dev", "up", "--dir", c.dir, check=False)
    until(orders, 180, "the store does not come back")
    cloned = [name for name, earlier in zip(standbys, before) if clones(name) > earlier]
    verdict(cloned != standbys, f"expected the store to come back without waiting for a clone; it cloned {cloned}")
