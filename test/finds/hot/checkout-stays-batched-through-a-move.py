#!/usr/bin/python3
"""All of a checkout's statements are still deferred after each step of a move that is made in mid-sale."""
import threading

from crowd import SELL, STOCK, cluster, connect, deferred, heat, run, verdict

CHECKOUT = ["BEGIN", SELL, "INSERT INTO orders DEFAULT VALUES", "COMMIT"]


def shop(over: threading.Event) -> None:
    while not over.is_set():
        run(router, CHECKOUT * 5)


with cluster("shared,s1", nodes=1, routers=1) as c:
    router, counts = c.routers()[0], []
    connect(router).execute(STOCK + "CREATE TABLE orders (id serial PRIMARY KEY)")
    c("group", "create", "g", "--owner", "g", "--tables", "stock,orders")
    for step in (("move", "g", "--to", "s1"), ("flip", "g"), ("reverse", "g"), ("flip", "g"), ("finish", "g", "--yes")):
        heat(router)
        done = threading.Event()
        shoppers = [threading.Thread(target=shop, args=(done,), daemon=True) for _ in range(4)]
        for shopper in shoppers:
            shopper.start()
        c(*step)
        done.set()
        for shopper in shoppers:
            shopper.join()
        heat(router)
        before = deferred(c)
        run(router, CHECKOUT)
        counts.append(deferred(c) - before)
    verdict(counts == [2] * 5, f"of two statements, so many were deferred after each step: {counts}")
