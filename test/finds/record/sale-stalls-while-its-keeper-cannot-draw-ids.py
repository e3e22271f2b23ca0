#!/usr/bin/python3
# Judges time.
"""Orders update a hot row in one store, and are then shown an id from another. The first coordinator is cut off from that other store alone.
Every router and the second coordinator reach both, yet no order is placed while the cut lasts: each waits some 6 s for a 40001.

Cause: Deferral.askForIDs (internal/router/deferral/ticket.go) names only the stores of the updates, so the routers stay with a keeper that
cannot draw (drawer.fill in internal/hot/batch/draw.go). CONTROL=1 cuts nothing.
"""
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from hosts import hosts
from rig import CONTROL, answer, connect, verdict

CLIENTS, CUT, LIMIT = 6, 10, 2
ORDER = "BEGIN", "UPDATE stock SET qty = qty - 1 WHERE id = 1", "INSERT INTO orders DEFAULT VALUES RETURNING id", "COMMIT"


def shop() -> None:
    with connect(dsn) as conn:
        while not done.is_set():
            began = time.monotonic()
            for sql in ORDER:
                got = answer(conn, sql)
                time.sleep(0.02)
            orders.append((began, time.monotonic(), got))


with hosts(routers=1) as c, ThreadPoolExecutor(CLIENTS) as pool:
    dsn, done, orders = c.routers()[0], threading.Event(), []
    connect(dsn).execute("CREATE TABLE stock (id int PRIMARY KEY, qty int); INSERT INTO stock VALUES (1, 1000000); CREATE TABLE orders (id bigserial PRIMARY KEY)")
    c.split("orders", "orders", "s1")
    try:
        for _ in range(CLIENTS):
            pool.submit(shop)
        time.sleep(3)
        start, cut = time.monotonic(), c.cut("coordinator-1", [] if CONTROL else c.members("s1"))
        time.sleep(CUT)
        c.drop(cut, mend=True)
    finally:
        done.set()
    pool.shutdown()
    late = [(round(began - start, 1), round(ended - began, 1), got) for began, ended, got in orders if ended > start and ended - began > LIMIT]
    verdict(not late, f"{sum(ended > start for _, ended, _ in orders)} orders in {CUT} s, of which {len(late)} took over {LIMIT} s (when, how long, end): {late[:12]}")
