#!/usr/bin/python3
"""Updates that are answered with no trip to the store keep their own time, stop at a sell-out, and sell nothing that a direct client has taken away."""
import re
import threading
import urllib.request

from crowd import Client
from rig import answer, cluster, connect, verdict
from turns import until

SCHEMA = """CREATE TABLE stock (id int PRIMARY KEY, sold int DEFAULT 0, most int DEFAULT 1e9, at timestamptz, repeats int DEFAULT 0);
INSERT INTO stock VALUES (1); CREATE TABLE orders (at timestamptz DEFAULT now())"""
SELL = "UPDATE stock SET sold = sold + 1, at = now(), repeats = repeats + (at IS NOT NULL AND at = now())::int WHERE id = 1 AND sold < most"


def echoes() -> int:
    page = urllib.request.urlopen(f"http://{http}/metrics").read().decode()
    return int(re.findall(r"^cleave_hot_echoes_total (\S+)$", page, re.M)[0])


def shop() -> None:
    conn = connect(router)
    while not done.is_set():
        conn.execute("BEGIN")
        if (sold := answer(conn, SELL)) == "UPDATE 1":
            answer(conn, "INSERT INTO orders DEFAULT VALUES")
        told.append((sold, answer(conn, "COMMIT")))


with cluster("shared", nodes=1, routers=1) as c:
    router, http, done = c.routers()[0], c.status()["routers"][0]["http"], threading.Event()
    told: list[tuple[str, str]] = []
    clerk, direct = Client(router), Client(c.primary("shared")["dsn"])
    clerk(SCHEMA).result()
    shoppers = [threading.Thread(target=shop, daemon=True) for _ in range(24)]
    for shopper in shoppers:
        shopper.start()
    for client, left in ((clerk, 300), (direct, 0)):
        clerk("UPDATE stock SET most = 1e9 WHERE id = 1").result()
        before = echoes()
        until(lambda: echoes() > before + 200, "no update was answered from an allotment")
        until(lambda: client(f"UPDATE stock SET most = sold + {left} WHERE id = 1").result() == "UPDATE 1", "the stock was not limited")
        orders = len(told)
        until(lambda: told[orders:].count(("UPDATE 0", "COMMIT")) > 100, "nobody was told of the sell-out")
    done.set()
    for shopper in shoppers:
        shopper.join()
    placed, stored = told.count(("UPDATE 1", "COMMIT")), clerk("SELECT sold, most, (SELECT count(*) FROM orders) FROM stock").result()
    strays = clerk("SELECT id FROM stock WHERE repeats > (SELECT count(*) - count(DISTINCT at) FROM orders)").result()
    verdict(stored == [(placed,) * 3] and not strays, f"{placed} were placed, the tables have {stored}, and {sum('ERROR' in str(t) for t in told)} were refused")
