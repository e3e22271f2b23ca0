#!/usr/bin/python3
"""An order that has writes of its own in another store waits for a client that keeps its hot row, and a deadlock between them is still broken."""
import time
from typing import Any

from crowd import SELL, STOCK, Client, deferred, heat
from rig import CONTROL, cluster, connect, verdict

VISIT = "UPDATE customers SET visits = visits + 1"


def play(meanwhile: str) -> tuple[Any, Any]:
    if not CONTROL:
        heat(router)
    shopper, clerk, before = Client(router), Client(router), deferred(c)
    for sql in ("BEGIN", VISIT, SELL):
        shopper(sql).result()
    assert CONTROL or deferred(c) > before, "nothing was deferred"
    clerk("BEGIN; SELECT FROM stock WHERE id = 1 FOR UPDATE")
    order = shopper("COMMIT")
    clerk(meanwhile).result(8)
    time.sleep(0 if order.done() else 2.5)
    return clerk("COMMIT").result(), order.result()


with cluster("shared,inventory", nodes=1, routers=1) as c:
    router = c.routers()[0]
    connect(router).execute(STOCK + "CREATE TABLE customers (visits int); INSERT INTO customers VALUES (0)")
    c.split("inventory", "stock", "inventory")
    slow, deadlock = play("SELECT"), play(VISIT)
    verdict(slow == ("COMMIT", "COMMIT") and deadlock[0] == "COMMIT", f"behind a slow client: {slow}; in a deadlock: {deadlock}")
