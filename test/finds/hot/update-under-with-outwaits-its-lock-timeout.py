#!/usr/bin/python3
"""An update whose rows a WITH picks gets its lock_timeout while an order that has been shown an id has one of those."""
from typing import Any

from crowd import SELL, STOCK, Client, compare


def play(dsn: str) -> Any:
    shopper, other = Client(dsn), Client(dsn)
    other("SET lock_timeout = 50").result()
    for sql in ("BEGIN", SELL, "INSERT INTO orders DEFAULT VALUES RETURNING id"):
        shopper(sql).result()
    restock = other("WITH low AS (SELECT 1 AS id) UPDATE stock s SET qty = qty + 50 FROM low WHERE s.id = low.id").result()
    return restock, shopper("COMMIT").result()


compare(STOCK + "CREATE TABLE orders (id serial PRIMARY KEY)", {"a restock": play}, defers=True)
