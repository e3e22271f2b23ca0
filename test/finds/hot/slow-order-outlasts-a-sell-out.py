#!/usr/bin/python3
"""Orders that came while plenty was left are placed, although clients of another router then buy until the product is sold out."""
from crowd import STOCK, Client, deferred, heat
from rig import cluster, connect, verdict

TAKE = "UPDATE stock SET qty = qty - 1 WHERE id = 2 AND qty > 0"

with cluster("shared", nodes=1) as c:
    first, second = c.routers()
    connect(first).execute(STOCK + "INSERT INTO stock VALUES (2, 100)")
    heat(first)
    shoppers, other, before = [Client(first), Client(first)], Client(second), deferred(c)
    for shopper in shoppers:
        for sql in ("BEGIN", TAKE):
            shopper(sql).result()
    assert deferred(c) > before, "nothing was deferred"
    bought = [other(sql, 0) for _ in range(100) for sql in ("BEGIN", TAKE, "COMMIT")]
    other("SELECT", 4)
    got = [shopper("COMMIT").result() for shopper in shoppers], [answer.result() for answer in bought].count("UPDATE 1")
    verdict(got == (["COMMIT", "COMMIT"], 98), f"the slow orders, and what the others bought: {got}")
