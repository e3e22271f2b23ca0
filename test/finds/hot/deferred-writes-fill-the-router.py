#!/usr/bin/python3
"""Four open orders each insert 15 MB behind a deferred update. A router holds only so much for all of them, and runs the rest at once.

It used to hold 16 MB for every transaction, and a hundred of those ended it.
"""
from crowd import STOCK, heat, deferred
from rig import answer, cluster, connect, verdict

ORDERS, LINES, SIZE = 4, 250, 60_000
MOST = (32 << 20) // SIZE + 10 * ORDERS

with cluster("shared", nodes=1, routers=1) as c:
    dsn = c.routers()[0]
    connect(dsn).execute(STOCK + "INSERT INTO stock SELECT generate_series(2, 9), 1000; CREATE TABLE lines (note text)")
    orders, held = [connect(dsn) for _ in range(ORDERS)], 0
    for n, order in enumerate(orders):
        heat(dsn)
        before = deferred(c)
        order.execute("BEGIN")
        order.execute("UPDATE stock SET qty = qty - 1 WHERE id = %s", [2 + n])
        for _ in range(LINES):
            order.execute("INSERT INTO lines VALUES (%s)", ["x" * SIZE])
        held += deferred(c) - before
    ends = [answer(order, "COMMIT") for order in orders]
    stored = answer(connect(dsn), "SELECT count(*), (SELECT count(*) FROM stock WHERE id > 1 AND qty = 999) FROM lines")
    verdict(held <= MOST and ends == ["COMMIT"] * ORDERS and stored == [(ORDERS * LINES, ORDERS)], f"{held} statements were deferred, of at most {MOST}; {ends}, {stored}")
