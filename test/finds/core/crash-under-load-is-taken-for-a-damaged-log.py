#!/usr/bin/python3
"""A store of one node comes back after its PostgreSQL is killed under load. Its disk is sound.

PostgreSQL writes the last page of its log whole, also beyond what it flushes. There a record can be whole while an earlier one is not yet
copied in. The node takes that for a gap (ResumesAfter in internal/node/wal/gap.go), and its data for lost.

The script only picks the moment: it pauses PostgreSQL again and again, and reads that page. CONTROL=1 kills it when the page has no hole.
"""
import contextlib
import pathlib
import signal
import struct
import sys
import threading
import time

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
import psycopg
from rig import CONTROL, cluster, connect, family, send, verdict

PAGE, SEGMENT, HEADER = 8192, 4 << 20, 24
LOADS = ("DO $$ BEGIN FOR i IN 1..1000 LOOP INSERT INTO small VALUES (1); COMMIT; END LOOP; END $$",
         "BEGIN; INSERT INTO bulk SELECT repeat('x', 200) FROM generate_series(1, 50000); TRUNCATE bulk; COMMIT")


def aligned(n: int) -> int:
    return (n + 7) & ~7


def read(page: int) -> bytes:
    with contextlib.suppress(OSError), (log / f"{timeline}{page >> 32:08X}{page % 2**32 // SEGMENT:08X}").open("rb") as file:
        file.seek(page % SEGMENT)
        if (content := file.read(PAGE))[8:16] == struct.pack("Q", page):
            return content
    return b""


def has_hole(written: int) -> bool:
    page = (written - 1) // PAGE * PAGE
    while read(page + PAGE):
        page += PAGE
    if not (content := read(page)):
        return False
    end = aligned((HEADER if page % SEGMENT else 40) + struct.unpack_from("I", content, 16)[0])
    while end < PAGE and (length := struct.unpack_from("I", content, end)[0]):
        end = aligned(end + length)
    for at in range(end + 8, PAGE - HEADER, 8):
        length, _, previous = struct.unpack_from("IIQ", content, at)
        if page + end <= previous < page + at and length >= HEADER and any(content[at + aligned(length):]):
            return True
    return False


def write(conn: psycopg.Connection, sql: str) -> None:
    with contextlib.suppress(psycopg.Error):
        while not ended.is_set():
            conn.execute(sql)


def pick_moment() -> bool:
    """Leaves PostgreSQL paused, if it finds one."""
    pids, deadline = family(node["postgres_pid"]), time.monotonic() + 5
    while time.monotonic() < deadline:
        written = int(direct.execute("SELECT pg_current_wal_lsn() - '0/0'").fetchone()[0])
        time.sleep(0.001)
        c.paused = pids
        send(pids, signal.SIGSTOP)
        time.sleep(0.001)
        if has_hole(written) != CONTROL:
            time.sleep(0.05)
            if has_hole(written) != CONTROL:
                return True
        c.resume()
    return False


def orders() -> int | None:
    deadline = time.monotonic() + 120
    while time.monotonic() < deadline:
        with contextlib.suppress(psycopg.Error), connect(dsn, connect_timeout=10) as conn:
            return conn.execute("SELECT count(*) FROM orders").fetchone()[0]
        if "--trust-disk" in c("status", check=False).stdout:  # it waits for an operator
            deadline = min(deadline, time.monotonic() + 5)
        time.sleep(0.5)
    return None


ended = threading.Event()
with cluster("shared", nodes=1, routers=1) as c:
    connect(dsn := c.routers()[0]).execute("CREATE TABLE orders (id int); CREATE TABLE small (n int); CREATE TABLE bulk (t text); INSERT INTO orders VALUES (1)")
    node = c.primary("shared")
    direct, log = connect(node["dsn"]), c.dir / "data" / node["name"] / "data" / "pg_wal"
    timeline = direct.execute("SELECT left(pg_walfile_name(pg_current_wal_lsn()), 8)").fetchone()[0]
    for sql in LOADS:
        threading.Thread(target=write, args=(connect(node["dsn"]), sql), daemon=True).start()
    with contextlib.suppress(psycopg.OperationalError):  # a starved node may restart PostgreSQL by itself
        if pick_moment():
            send(family(node["pid"])[1:], signal.SIGKILL)
            c.paused = []
            print("  killed PostgreSQL")
    ended.set()
    got = orders()
    verdict(got == 1, f"expected the store to come back with 1 order, got {got}")
