#!/usr/bin/python3
"""A flip and a reversal go through, with no --evict, while far more checkouts want to lock a hot row than it can serve. No order
fails or is lost, and no statement waits over 2 s longer than the row makes it wait anyway (P5). CONTROL=1 has two clients.
"""
# Judges time.
import os
import pathlib
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
import psycopg
from rig import CONTROL, cluster, connect, verdict

CLIENTS = 2 if CONTROL else 100


def shop() -> list[tuple[float, float]]:
    """Returns when each of its statements began and ended."""
    times = []

    def run(sql: str) -> None:
        began = time.monotonic()
        try:
            conn.execute(sql)
        finally:
            times.append((began, time.monotonic()))

    with connect(dsn) as conn:
        while not done.is_set():
            try:
                for sql in ("BEGIN", "INSERT INTO orders DEFAULT VALUES RETURNING id", "SELECT sold FROM stock WHERE id = 1 FOR UPDATE"):
                    run(sql)
                time.sleep(0.02)
                run("UPDATE stock SET sold = sold + 1 WHERE id = 1")
                run("COMMIT")
                placed.append(time.monotonic())
            except psycopg.errors.SerializationFailure as error:
                conn.execute("ROLLBACK")
                failed.append(str(error))
    return times


with cluster("shared,s1", nodes=1, routers=1) as c, ThreadPoolExecutor(CLIENTS) as pool:
    dsn, done, failed, placed = c.routers()[0], threading.Event(), [], []
    db = connect(dsn)
    db.execute("CREATE TABLE orders (id bigserial PRIMARY KEY); CREATE TABLE stock (id int PRIMARY KEY, sold int); INSERT INTO stock VALUES (1, 0)")
    for group in ("orders", "stock"):
        c("group", "create", group, "--owner", group, "--tables", group)
        c("move", group, "--to", "s1")
    clients = [pool.submit(shop) for _ in range(CLIENTS)]
    try:
        while len(placed) < 3 * CLIENTS and not any(client.done() for client in clients):
            time.sleep(0.05)
        start = time.monotonic()
        for command in ("flip orders", "flip stock", "reverse stock", "reverse orders"):
            ran = c(*command.split(), check=False)
            print(command, ran.stdout.strip(), f"after {time.monotonic() - start:.1f} s")
            if ran.returncode:
                failed.append((command, ran.stderr.strip().splitlines()[-1]))
                break
        time.sleep(float(os.environ.get("OUTLAST", 0)))
    finally:
        done.set()
    longest = max(ended - began for client in clients for began, ended in client.result() if began > start)
    line = start - placed[sum(at < start for at in placed) - CLIENTS]  # how long the row took to serve each client once
    counts = db.execute("SELECT (SELECT count(*) FROM orders), sold FROM stock").fetchone()
    verdict(not failed and longest <= line + 2 and counts == (len(placed), len(placed)),
            f"failed: {failed[:3]}; the longest statement took {longest:.2f} s, in a line of {line:.2f} s; {len(placed)} orders were placed, and the tables have {counts}")
