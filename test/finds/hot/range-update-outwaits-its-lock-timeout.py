#!/usr/bin/python3
# Expected to fail.
"""An update that names no row gets its lock_timeout while an order that has been shown an id has one of its rows."""
from typing import Any

from crowd import SELL, STOCK, Client, compare


def play(dsn: str) -> Any:
    shopper, other = Client(dsn), Client(dsn)
    other("SET lock_timeout = 50").result()
    for sql in ("BEGIN", SELL, "INSERT INTO orders DEFAULT VALUES RETURNING id"):
        shopper(sql).result()
    restock = other("UPDATE stock SET qty = qty + 50 WHERE id > 0", 0.5)
    return shopper("COMMIT").result(), restock.result()


compare(STOCK + "CREATE TABLE orders (id serial PRIMARY KEY)", {"a range": play}, defers=True)
