#!/usr/bin/python3
"""The updates of a rush keep their own time. None that is sent after a sell-out has been acknowledged is told that it has sold."""
import threading
import time

from crowd import Client, deferred
from rig import answer, cluster, connect, verdict
from turns import until

SCHEMA = """CREATE TABLE stock (id int PRIMARY KEY, sold int DEFAULT 0, most int DEFAULT 1e9, at timestamptz, repeats int DEFAULT 0);
INSERT INTO stock VALUES (1); CREATE TABLE orders (at timestamptz DEFAULT now())"""
SELL = "UPDATE stock SET sold = sold + 1, at = now(), repeats = repeats + (at IS NOT NULL AND at = now())::int WHERE id = 1 AND sold < most"


def shop() -> None:
    conn = connect(router)
    while not done.is_set():
        conn.execute("BEGIN")
        sent = time.monotonic()
        if (sold := answer(conn, SELL)) == "UPDATE 1":
            sales.append(sent)
            answer(conn, "INSERT INTO orders DEFAULT VALUES")
        told.append((sold, answer(conn, "COMMIT")))


with cluster("shared", nodes=1, routers=1) as c:
    router, sales, late, done = c.routers()[0], [], 0, threading.Event()
    told: list[tuple[str, str]] = []
    clerk, direct = Client(router), Client(c.primary("shared")["dsn"])
    clerk(SCHEMA).result()
    shoppers = [threading.Thread(target=shop, daemon=True) for _ in range(24)]
    for shopper in shoppers:
        shopper.start()
    for client, left in ((clerk, 300), (direct, 0), (direct, 0), (direct, 0)):
        clerk("UPDATE stock SET most = 1e9 WHERE id = 1").result()
        before = deferred(c)
        until(lambda: deferred(c) > before + 200, "nothing was deferred")
        until(lambda: client(f"UPDATE stock SET most = sold + {left} WHERE id = 1").result() == "UPDATE 1", "the stock was not limited")
        orders, limited = len(told), time.monotonic()
        until(lambda: told[orders:].count(("UPDATE 0", "COMMIT")) > 100, "nobody was told of the sell-out")
        late += sum(left == 0 and sent > limited for sent in sales)
    done.set()
    for shopper in shoppers:
        shopper.join()
    placed, stored = told.count(("UPDATE 1", "COMMIT")), clerk("SELECT sold, most, (SELECT count(*) FROM orders) FROM stock").result()
    strays = clerk("SELECT id FROM stock WHERE repeats > (SELECT count(*) - count(DISTINCT at) FROM orders)").result()
    verdict(stored == [(placed,) * 3] and not strays and not late, f"{late} sold after a sell-out, {placed} were placed, the tables have {stored}, and {sum('ERROR' in str(t) for t in told)} were refused")
