#!/usr/bin/python3
# Expected to fail.
"""The rows of different transactions have different values of xmin, also if they wait for one hot row and commit together."""
from typing import Any

from crowd import SELL, STOCK, Client, compare

SCHEMA = STOCK + "CREATE TABLE orders (id int)"
ORDERS = 8


def play(dsn: str) -> dict[str, Any]:
    holder, shoppers = Client(dsn), [Client(dsn) for _ in range(ORDERS)]
    for n, shopper in enumerate(shoppers):
        for sql in ("BEGIN", SELL, f"INSERT INTO orders VALUES ({n})"):
            shopper(sql, 0.2)
    holder("BEGIN")
    holder("SELECT FROM stock WHERE id = 1 FOR UPDATE")
    commits = [shopper("COMMIT", 0.05) for shopper in shoppers]
    holder("ROLLBACK").result()
    for commit in commits:
        commit.result()
    return {"orders that share an xmin": holder("SELECT count(*) > count(DISTINCT xmin::text) FROM orders").result()}


compare(SCHEMA, {"a crowd behind a holder": play})
