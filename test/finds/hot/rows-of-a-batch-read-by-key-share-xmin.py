#!/usr/bin/python3
# Expected to fail.
"""The rows of different transactions have different values of xmin, also if they commit together and are then read one by one."""
from typing import Any

from crowd import SELL, STOCK, Client, compare

ORDERS = 4


def play(dsn: str) -> Any:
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
    return len({holder(f"SELECT xmin FROM orders WHERE id = {n}").result()[0] for n in range(ORDERS)})


compare(STOCK + "CREATE TABLE orders (id int PRIMARY KEY)", {"versions of a crowd's orders": play})
