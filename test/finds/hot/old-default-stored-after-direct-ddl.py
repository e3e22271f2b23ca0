#!/usr/bin/python3
"""A checkout that begins after a direct connection has changed a default never stores the old one."""
from crowd import SELL, STOCK, heat
from rig import CONTROL, answer, cluster, connect, verdict

with cluster("shared", nodes=1) as c:
    router = c.routers()[0]
    shopper, admin = connect(router), connect(c.primary("shared")["dsn"])
    shopper.execute(STOCK + "CREATE TABLE orders (id int PRIMARY KEY, tax int DEFAULT 0)")
    for tax in range(1, 6):
        if not CONTROL:
            heat(router)
        for key in (-tax, tax):  # one checkout before the change, and one after
            if key > 0:
                admin.execute(f"ALTER TABLE orders ALTER tax SET DEFAULT {tax}")
            for sql in ("BEGIN", SELL, f"INSERT INTO orders (id) VALUES ({key})", "COMMIT"):
                answer(shopper, sql)
    stale = answer(shopper, "SELECT id, tax FROM orders WHERE id > 0 AND tax <> id ORDER BY id")
    verdict(stale == [], f"expected order n to have tax n, got these others: {stale}")
