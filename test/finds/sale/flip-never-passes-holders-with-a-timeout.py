#!/usr/bin/python3
# Judges time.
"""Forty checkouts stand in a line of 2.4 s for one row, each with a statement_timeout of 3 s. A flip of their orders does not go through,
although none is a slow writer. CONTROL=1 sets no timeout.

Cause: entranceLimit in internal/router/deferral/entrance.go lets a client in after half of its timeout. The rest of the line is then inside
the group, and is longer than a flip can wait.
"""
import contextlib
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from sale import CONTROL, answer, cluster, connect, verdict

CLIENTS, PATIENCE = 40, 20


def shop() -> None:
    with connect(dsn) as conn:
        conn.execute(f"SET statement_timeout = {0 if CONTROL else 3000}")
        while not done.is_set():
            for sql in "BEGIN", "INSERT INTO orders DEFAULT VALUES RETURNING id", "SELECT sold FROM stock WHERE id = 1 FOR UPDATE":
                answer(conn, sql)
            time.sleep(0.055)
            ends.append(answer(conn, "COMMIT"))


with cluster("shared,s1", nodes=1, routers=1) as c, ThreadPoolExecutor(CLIENTS) as pool:
    dsn, done, ends, flipped = c.routers()[0], threading.Event(), [], False
    connect(dsn).execute("CREATE TABLE orders (id bigserial PRIMARY KEY); CREATE TABLE stock (id int PRIMARY KEY, sold int); INSERT INTO stock VALUES (1, 0)")
    c("group", "create", "orders", "--owner", "orders", "--tables", "orders")
    c("move", "orders", "--to", "s1")
    try:
        for _ in range(CLIENTS):
            pool.submit(shop)
        time.sleep(6)
        began = time.monotonic()
        with contextlib.suppress(subprocess.TimeoutExpired):
            flipped = c("flip", "orders", check=False, timeout=PATIENCE).returncode == 0
        took = time.monotonic() - began
    finally:
        done.set()
    pool.shutdown()
    verdict(flipped, f"the flip was {'done' if flipped else 'not done'} after {took:.0f} s; {ends.count('COMMIT')} of {len(ends)} orders were placed")
