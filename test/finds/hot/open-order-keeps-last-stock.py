#!/usr/bin/python3
"""An order that was told "UPDATE 1" is placed although a client of another router wants the last ten units, adds a check that its rows
pass, or adds a column to the table that it has updated."""
from crowd import STOCK, Client, heat
from rig import cluster, connect, verdict

TAKE = "UPDATE stock SET qty = qty - 1 WHERE id = {} AND qty > 0"
CASES = {2: [TAKE.format(2)] * 10, 1: ["ALTER TABLE orders ADD CHECK (n > 0)"], 0: ["ALTER TABLE stock ADD extra int DEFAULT 1"]}

with cluster("shared", nodes=1) as c:
    first, second = c.routers()
    connect(first).execute(STOCK + "INSERT INTO stock VALUES (2, 10); CREATE TABLE orders (n int)")
    got = []
    for product, others in CASES.items():
        heat(first)
        shopper, other = Client(first), Client(second)
        for sql in ("BEGIN", TAKE.format(product), "INSERT INTO orders VALUES (1)"):
            shopper(sql).result()
        done = [other(sql, 1 / len(others)) for sql in others]
        got.append((shopper("COMMIT").result(), done[-1].result()))
    expected = [("COMMIT", "UPDATE 0"), ("COMMIT", "ALTER TABLE"), ("COMMIT", "ALTER TABLE")]
    verdict(got == expected, f"expected {expected}, got {got}")
