#!/usr/bin/python3
"""A migration that adds a column to a hot table, and fills it from another, waits for an open order or makes that fail.

An order that is open for a moment must not fail.
"""
from collections.abc import Callable
from typing import Any

from crowd import SELL, STOCK, Client, compare


def beside(table: str, column: str, last: str, thinks: float) -> Callable[[str], Any]:
    def play(dsn: str) -> dict[str, Any]:
        shopper, admin = Client(dsn), Client(dsn)
        for sql in ("BEGIN", SELL, "INSERT INTO orders (qty) VALUES (1)"):
            shopper(sql).result()
        done = admin(f"BEGIN; ALTER TABLE {table} ADD {column} int; UPDATE {table} SET {column} = qty; COMMIT", thinks)
        shopper(last, 5)
        outcome = shopper("COMMIT").result()
        done.result()
        missed = admin(f"SELECT * FROM {table} WHERE {column} IS DISTINCT FROM qty").result()
        return {"rows that it missed": missed} | ({"the order": outcome} if thinks < 1 else {})  # else a 40001 would be right
    return play


compare(STOCK + "CREATE TABLE orders (qty int)", {
    "a slow order": beside("stock", "a", "SELECT 1", 2),
    "a slow order that goes on to read": beside("stock", "b", "SELECT count(*) FROM stock", 2),
    "a quick order's update": beside("stock", "c", "SELECT 1", 0.4),
    "a quick order's insert": beside("orders", "d", "SELECT 1", 0.4),
})
