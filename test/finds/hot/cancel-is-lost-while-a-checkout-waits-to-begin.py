#!/usr/bin/python3
"""While a flip is waiting and a row's holders are far behind, a checkout waits at its first write. A cancel must fail that statement."""
import threading
import time
from concurrent.futures import ThreadPoolExecutor, wait

from crowd import SELL, STOCK, answer, cluster, connect, verdict

CLIENTS, TRIES, ORDER = 36, 12, "INSERT INTO orders DEFAULT VALUES RETURNING id"


def shop() -> None:
    with connect(dsn) as conn:
        while not done.is_set():
            for sql in "BEGIN", ORDER, "SELECT FROM stock WHERE id = 1 FOR UPDATE":
                answer(conn, sql)
            time.sleep(0.025)
            placed.append([answer(conn, sql) for sql in (SELL, "COMMIT")])


with cluster("shared,s1", nodes=1, routers=1) as c, ThreadPoolExecutor(CLIENTS + 2) as pool:
    dsn, done, placed, got = c.routers()[0], threading.Event(), [], []
    db = connect(dsn)
    db.execute(STOCK + "CREATE TABLE orders (id bigserial PRIMARY KEY)")
    c.split("stock", "stock", "s1", finish=False)
    clerk = connect(dsn)
    clerk.execute("BEGIN; DELETE FROM stock WHERE id = 0")  # which keeps the flip waiting
    pool.submit(c, "reverse", "stock", check=False)
    clients, deadline = [pool.submit(shop) for _ in range(CLIENTS)], time.monotonic() + 40
    try:
        while len(placed) < 4 * CLIENTS and time.monotonic() < deadline:
            time.sleep(0.05)
        deadline = time.monotonic() + 40
        while len(got) < TRIES and time.monotonic() < deadline:
            answer(db, "BEGIN")
            order = pool.submit(answer, db, ORDER)
            if wait([order], 0.1).not_done:
                db.cancel()
                got.append(order.result())
            answer(db, "ROLLBACK")
            time.sleep(0.05)
    finally:
        done.set()
        clerk.close()
    for client in clients:
        client.result()
    assert got, "no checkout waited"
    verdict("ERROR 57014" in got, f"expected 57014 for a statement that was cancelled while it waited, got {got}")  # any one may have ended by itself just then
