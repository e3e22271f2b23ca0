#!/usr/bin/python3
# Expected to fail, by a race.
"""While a flip is waiting, an order for a quiet row waits at its first insert for as long as another row's line takes. Breaks P5 if that is over 2 s.

Its insert does not show which row it will want, and a flip cannot wait for a long line inside the group. The control asks for no flip.
"""
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from sale import CONTROL, LIMIT, SCHEMA, cluster, connect, verdict

CLIENTS = 60


def order(conn, show: int) -> None:
    with conn.transaction():
        conn.execute("INSERT INTO bookings (fan) VALUES (1) RETURNING id")
        conn.execute("SELECT FROM seats WHERE show = %s FOR UPDATE", [show])
        time.sleep(0.06)


def rush() -> None:
    with connect(dsn) as conn:
        while not done.is_set():
            order(conn, 1)
            placed.append(1)


with cluster("shared,s1", nodes=1, routers=1) as c, ThreadPoolExecutor(CLIENTS + 1) as pool:
    dsn, done, placed, waits = c.routers()[0], threading.Event(), [], []
    quiet, clerk = connect(dsn), connect(dsn)
    quiet.execute(SCHEMA)
    c.split("seats", "seats", "s1", finish=False)
    clerk.execute("BEGIN; DELETE FROM seats WHERE show = 200")  # which keeps the flip waiting
    if not CONTROL:
        pool.submit(c, "reverse", "seats", check=False)
    clients = [pool.submit(rush) for _ in range(CLIENTS)]
    try:
        while len(placed) < 3 * CLIENTS and not any(client.done() for client in clients):
            began = time.monotonic()
            order(quiet, 2)
            waits.append(time.monotonic() - began)
    finally:
        done.set()
        clerk.close()
    verdict(max(waits) <= LIMIT, f"the quiet row's slowest order took {max(waits):.1f} s")
