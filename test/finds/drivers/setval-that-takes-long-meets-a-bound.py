#!/usr/bin/python3
"""A setval whose value takes long to compute, as max(id) can, while the sequence is busy. A failover must neither undo it, nor give an id again
that was shown after it. CONTROL=1 computes the value first.
"""
import pathlib
import signal
import sys
import time
from concurrent.futures import ThreadPoolExecutor, wait

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
import psycopg
from rig import CONTROL, cluster, connect, having_title, send, verdict


def draw(conn: psycopg.Connection, table: str, rows: int = 1) -> int:
    return conn.execute(f"INSERT INTO {table} (n) SELECT generate_series(1, {rows}) RETURNING id").fetchall()[-1][0]


def slow_setval(table: str, dsn: str, arguments: str) -> None:
    """Its value comes once the table has been busy."""
    gate, setter = connect(primary["dsn"]), connect(dsn)
    gate.execute("SELECT pg_advisory_lock(7)")
    job = pool.submit(setter.execute, ("SELECT awaited(0);" if CONTROL else "") + f"SELECT setval('{table}_id_seq', {arguments})")
    while not gate.execute("SELECT FROM pg_locks WHERE locktype = 'advisory' AND objid = 7 AND NOT granted").rowcount:
        assert not job.done(), job.result()
        time.sleep(0.01)
    for _ in range(2):
        with app.transaction():
            draw(app, table, 1000), draw(app, table, 1000)
    gate.close()
    job.result()


def fail_over(table: str) -> int:
    """Returns the id that an open transaction is shown while the log does not reach the standbys, or 0."""
    conn, pids = connect(dsn), c.pids(primary["name"])
    conn.execute(f"BEGIN; SELECT FROM {table} LIMIT 1")
    c.paused = having_title(pids, "walsender")
    send(c.paused, signal.SIGSTOP)
    job = pool.submit(draw, conn, table)
    wait([job], 0.4)
    send(pids, signal.SIGKILL)
    c.paused = []
    shown = 0 if job.exception() else job.result()
    c("dev", "stop", primary["name"], "--dir", c.dir)
    c.start(primary["name"])
    while c("status", "--check-members", check=False).returncode:
        time.sleep(0.2)
    return shown


with cluster("shared,s1", routers=1) as c, ThreadPoolExecutor(2) as pool:
    dsn, wrong = c.routers()[0], []
    app = connect(dsn)
    app.execute("""CREATE TABLE log (id int); CREATE TABLE mended (id bigserial, n int); CREATE TABLE rewound (id bigserial, n int);
        CREATE FUNCTION awaited(v bigint) RETURNS bigint LANGUAGE plpgsql AS $$ BEGIN PERFORM pg_advisory_xact_lock(7); RETURN v; END $$""")
    c.split("g", "log", "s1")

    primary = c.primary("shared")
    slow_setval("mended", primary["dsn"], "awaited(4001), false")
    shown = fail_over("mended")
    if (id := draw(app, "mended")) <= shown:
        wrong.append(f"{id} came after {shown} had been shown")

    primary = c.primary("shared")
    slow_setval("rewound", dsn, "awaited(10)")
    fail_over("mended")
    if (id := draw(app, "rewound")) != 11:
        wrong.append(f"after setval to 10 came {id}")
    verdict(not wrong, f"after the failovers: {wrong}")
