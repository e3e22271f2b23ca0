#!/usr/bin/python3
"""A statement that names no row gets its lock_timeout while an order that has been shown an id has one of its rows, and only then."""
from collections.abc import Callable
from typing import Any

from crowd import SELL, STOCK, Client, compare


def beside(statement: str) -> Callable[[str], Any]:
    def play(dsn: str) -> Any:
        shopper, other = Client(dsn), Client(dsn)
        other("SET lock_timeout = 50").result()
        for sql in ("BEGIN", SELL, "INSERT INTO orders DEFAULT VALUES RETURNING id"):
            shopper(sql).result()
        restock = other(statement, 0.5)
        return shopper("COMMIT").result(), restock.result()
    return play


compare(STOCK + "CREATE TABLE orders (id serial PRIMARY KEY)", {
    "a range": beside("UPDATE stock SET qty = qty + 50 WHERE id > 0"),
    "a range of other rows": beside("UPDATE stock SET qty = qty + 50 WHERE id < 1"),
    "a deletion": beside("DELETE FROM stock s USING (VALUES (1)) v (n) WHERE s.id >= n"),
    "a lock": beside("SELECT FROM stock WHERE abs(id) = 1 FOR UPDATE"),
}, defers=True)
