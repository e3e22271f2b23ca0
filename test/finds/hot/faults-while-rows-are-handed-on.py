#!/usr/bin/python3
"""Orders that are handed a hot row get each of its values once, through a flip, a sell-out, and the loss of a router, the coordinators and two primaries."""
import random
import threading
import time

import psycopg
from crowd import cluster, connect, verdict
from turns import SCHEMA, TAKE, holders, until

with cluster("shared,s1", nodes=3, routers=2) as c:
    routers, done = c.routers(), threading.Event()
    connect(routers[0]).execute(SCHEMA + "; UPDATE stock SET most = 40 WHERE id = 3")
    placed: list[tuple[int, int]] = []
    quit_at: list[tuple[int, int]] = []
    errors: set[str] = set()

    def shop(dsn: str) -> None:
        conn = None
        while not done.is_set():
            try:
                conn = conn or connect(dsn)
                conn.execute("BEGIN")
                turns = [(n, conn.execute(TAKE.format(n)).fetchall()[0][0]) for n in (1, random.choice([2] * 9 + [3]))]
                for product, turn in turns:
                    conn.execute(f"INSERT INTO sales VALUES (1, {product}, {turn})")
                quits = random.random() < 0.1
                conn.execute("ROLLBACK" if quits else "COMMIT")
                (quit_at if quits else placed).extend(turns)
                if quits and conn.execute("SELECT sold FROM stock WHERE id = 1").fetchall()[0][0] < turns[0][1] - 1:
                    errors.add("a rollback has left its client with a value that is not committed")
            except psycopg.Error as error:
                if (error.sqlstate or "08")[:2] not in ("08", "40", "57") and error.sqlstate != "23514":
                    errors.add(str(error))
                if conn and not conn.broken:
                    conn.close()
                conn = None
                time.sleep(0.02)

    def goes_on() -> None:
        orders, handed = len(placed), holders(c)
        until(lambda: len(placed) > orders + 60 and holders(c) > handed + 20, "rows are no longer handed on")

    shoppers = [threading.Thread(target=shop, args=[routers[n % 2]], daemon=True) for n in range(10)]
    for shopper in shoppers:
        shopper.start()
    goes_on()
    c.split("inventory", "stock", "s1")
    status = c.status()
    for names in ([status["routers"][1]["name"]], [m["name"] for m in status["coordinators"]], [c.primary("s1")["name"]], [c.primary("shared")["name"]]):
        goes_on()
        for name in names:
            c.kill(name)
        orders = len(placed)
        until(lambda: len(placed) > orders + 60, f"no orders without {names}")
        for name in names:
            c.start(name)
    goes_on()
    done.set()
    for shopper in shoppers:
        shopper.join()
    conn = connect(routers[0])
    stored = conn.execute("SELECT product, turn FROM sales ORDER BY 1, 2").fetchall()
    counted = conn.execute("SELECT id, generate_series(1, sold) FROM stock ORDER BY 1, 2").fetchall()
    verdict(stored == counted and set(placed) <= set(stored) and len(set(placed)) == len(placed) and not errors,
            f"{len(placed)} lines were acknowledged, {len(stored)} stored, {len(counted)} counted and {len(quit_at)} rolled back {errors or ''}")
