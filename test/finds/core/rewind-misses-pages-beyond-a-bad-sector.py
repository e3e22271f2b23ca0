#!/usr/bin/python3
"""A primary dies in a transaction that has reached no standby, and one sector of that part of its log is bad. It is rewound, and counts as whole, but keeps
a page on which that transaction has deleted rows. The next primary gives the same id to a transaction that commits. After a switchover, those rows
are gone. Breaks P1, with one faulty disk.

pg_rewind restores only the pages that the log names, and the recovery before it ends at the bad record (Rewind in internal/node/postgres/data.go).
Valid pages further on in the log would show that the node needs a clone.

CONTROL=1 leaves the sector alone.
"""
import pathlib
import signal
import sys
import time
from typing import Any

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
import psycopg
from common import until
from rig import CONTROL, cluster, connect, family, recorded_pid, send, verdict


def await_whole() -> None:
    until(lambda: not c("status", "--check-members", check=False).returncode or time.sleep(0.5), 120, "the cluster did not become whole")


def ask(sql: str) -> Any:
    def once() -> Any:
        try:
            with connect(dsn) as conn:
                return conn.execute(sql).fetchone()
        except psycopg.Error:
            return time.sleep(0.5)

    return until(once, 120, "the store does not serve")[0]


def processes(name: str) -> list[int]:
    return family(pid) if (pid := recorded_pid(c.dir / "pids" / name)) else []


with cluster("shared", routers=1) as c:
    file = c.dir / "cluster.yaml"
    indent = file.read_text().split("stores:\n")[1].split("-")[0]
    c("dev", "down", "--dir", c.dir)
    file.write_text(file.read_text().replace(f"{indent}  nodes:", f"{indent}  settings: {{shared_buffers: 2MB}}\n{indent}  nodes:", 1))  # the data is larger than memory
    c("dev", "up", "--dir", c.dir)
    dsn = c.routers()[0]
    await_whole()
    connect(dsn).execute("CREATE TABLE orders AS SELECT generate_series(1, 10) AS id; CREATE TABLE filler (note text)")
    primary = c.primary("shared")
    standbys = [node["name"] for node in c.nodes("shared") if node["name"] != primary["name"]]
    direct = connect(primary["dsn"])
    direct.execute("VACUUM FREEZE orders")  # or the next primary would log the whole page as it first read it
    direct.execute("CHECKPOINT; INSERT INTO filler VALUES ('')")

    c.paused = [pid for name in standbys for pid in processes(name)]  # as if the primary were cut off
    send(c.paused, signal.SIGSTOP)
    direct.execute("SELECT pg_terminate_backend(pid, 30000) FROM pg_stat_replication")
    direct.execute("BEGIN; SELECT pg_switch_wal(); INSERT INTO filler SELECT repeat('x', 1000) FROM generate_series(1, 100)")
    segment, offset = direct.execute("SELECT * FROM pg_walfile_name_offset(pg_current_wal_insert_lsn() - 30000)").fetchone()
    direct.execute("DELETE FROM orders")
    direct.execute("INSERT INTO filler SELECT repeat('x', 1000) FROM generate_series(1, 15000)")
    send(processes(primary["name"]), signal.SIGKILL)
    c("dev", "stop", primary["name"], "--dir", c.dir)
    if not CONTROL:
        with (c.dir / "data" / primary["name"] / "data" / "pg_wal" / segment).open("r+b") as log:
            log.seek(offset // 8192 * 8192 + 4096)
            log.write(b"\xff" * 512)
    c.resume()
    ask("SELECT count(*) FROM orders")
    c.start(primary["name"])
    await_whole()

    before = ask("SELECT count(*) FROM orders")
    until(lambda: not c("switchover", "shared", "--to", primary["name"], check=False).returncode or await_whole(), 120, "no switchover")
    after = ask("SELECT count(*) FROM orders")
    verdict(before == after == 10, f"expected the 10 acknowledged orders, got {before} before the switchover and {after} after it")
