#!/usr/bin/python3
# Expected to fail.
"""An open order is placed, although a writer that asks no queue wants its row or its key. On one PostgreSQL that writer waits."""
from crowd import SELL, STOCK, Client, heat
from rig import CONTROL, cluster, connect, verdict

SCHEMA = STOCK + f"""CREATE TABLE orders (id serial PRIMARY KEY, ref int UNIQUE);
    CREATE FUNCTION sell() RETURNS void LANGUAGE plpgsql AS $$ BEGIN EXECUTE '{SELL}'; END $$"""

with cluster("shared", nodes=1) as c:
    router, direct, wrong = c.routers()[0], c.primary("shared")["dsn"], []
    connect(router).execute(SCHEMA)
    for ref, (dsn, sql) in enumerate([(direct, SELL), (router, "SELECT sell()"), (router, "INSERT INTO orders (ref) SELECT 2")]):
        if not CONTROL:
            heat(router)
        shopper = Client(router)
        for step in ("BEGIN", SELL, f"INSERT INTO orders (ref) VALUES ({ref}) RETURNING id"):
            shopper(step).result()
        other = Client(dsn)(sql, 3)
        if shopper("COMMIT").result() != "COMMIT":
            wrong.append(sql)
        other.result()
    verdict(not wrong, f"the order failed beside {wrong}")
