#!/usr/bin/python3
# Expected to fail.
"""A migration that adds a column to a hot table, and fills it from another, waits for an open order's update or makes that fail."""
from typing import Any

from crowd import SELL, STOCK, Client, compare


def play(dsn: str) -> dict[str, Any]:
    shopper, admin = Client(dsn), Client(dsn)
    for sql in ("BEGIN", SELL):
        shopper(sql).result()
    done = admin("BEGIN; ALTER TABLE stock ADD counted int; UPDATE stock SET counted = qty; COMMIT", 2)
    shopper("COMMIT").result()  # a 40001 would be right here
    done.result()
    return {"rows that it missed": admin("SELECT id FROM stock WHERE counted <> qty").result()}


compare(STOCK, {"a new column, filled": play})
