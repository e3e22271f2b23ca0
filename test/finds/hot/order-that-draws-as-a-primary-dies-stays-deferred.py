#!/usr/bin/python3
"""Two orders insert a row just as its store's primary has died: one is shown an id, and one only has its insert rehearsed. Both wait for the next primary, and are batched.

Inserts that ran at once made holders, which waited for their hot row while later batches passed them. The control kills nothing.
"""
import signal
import time

from crowd import SELL, STOCK, Client, deferred, heat
from rig import CONTROL, cluster, connect, send, verdict

DOWN_AFTER = 3  # seconds with no primary, after which such orders fail
INSERTS = "INSERT INTO orders DEFAULT VALUES RETURNING id", "INSERT INTO notes VALUES (random()::text)"

with cluster("shared,s1", routers=1) as c:
    router = c.routers()[0]
    connect(router).execute(STOCK + "CREATE TABLE orders (id bigserial PRIMARY KEY); CREATE TABLE notes (note text UNIQUE)")
    c.split("orders", "orders,notes", "s1")
    orders, primary = [Client(router) for _ in INSERTS], c.primary("s1")["name"]
    heat(router)
    for order, insert in list(zip(orders, INSERTS)) * 2:  # so that the router knows them
        for sql in "BEGIN", SELL, insert, "COMMIT":
            order(sql).result()
    heat(router)
    before = deferred(c)
    for order in orders:
        for sql in "BEGIN", SELL:
            order(sql).result()
    assert deferred(c) == before + 2, "the updates were not deferred"
    began = time.monotonic()
    if not CONTROL:
        c.pause(primary)
    sent = [order(sql, 0) for order, insert in zip(orders, INSERTS) for sql in (insert, "COMMIT")]
    if not CONTROL:
        time.sleep(0.2)  # a later insert would only wait for the next primary
        send(c.paused, signal.SIGKILL)
    got = [answer.result() for answer in sent][1::2]
    took, put_off = time.monotonic() - began, deferred(c) - before - 2
    verdict(got == ["COMMIT"] * 2 and put_off == 2 or took > DOWN_AFTER, f"expected two batched orders, got {got} after {took:.1f} s, with {put_off} inserts deferred")
