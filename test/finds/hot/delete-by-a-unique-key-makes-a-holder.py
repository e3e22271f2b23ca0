#!/usr/bin/python3
"""An order updates the hot row, and then deletes its cart in another store by the primary key. Every such order is a holder.

It costs only time. Cause: such a delete is studied as a lock, and the router never learns that no hot update follows one.
CONTROL=1 deletes by a column that is not unique, which is batched."""
import re
import urllib.request

from crowd import SELL, STOCK, deferred, heat
from rig import CONTROL, cluster, connect, verdict

with cluster(nodes=1, routers=1) as c:
    router, conn = c.status()["routers"][0], connect(c.routers()[0])
    conn.execute(STOCK + "CREATE TABLE carts (id int PRIMARY KEY, buyer int); INSERT INTO carts SELECT i, i FROM generate_series(0, 99) i")
    c.split("carts", "carts", "s1")

    def holders() -> int:
        page = urllib.request.urlopen(f"http://{router['http']}/metrics").read().decode()
        return sum(int(n) for n in re.findall(r"^cleave_hot_slow_total.* (\d+)$", page, re.M))

    for first in range(0, 50, 10):  # the router needs 16 orders to see that they pick different rows
        heat(router["dsn"])
        before = deferred(c), holders()
        for cart in range(first, first + 10):
            for sql in "BEGIN", SELL, f"DELETE FROM carts WHERE {'buyer' if CONTROL else 'id'} = {cart}", "COMMIT":
                conn.execute(sql)
        put_off, held = deferred(c) - before[0], holders() - before[1]
    verdict(put_off >= 10 and not held, f"of the last 10 orders, {put_off} were deferred at first, and {held} became holders")
