#!/usr/bin/python3
"""An order's insert waits for a transaction that has inserted its key, unbatched, and gets 23505 there if that commits."""
from collections.abc import Callable
from typing import Any

from crowd import SELL, STOCK, Client, compare


def beside(key: int, end: str, clause: str = "", first: bool = False) -> Callable[[str], Any]:
    def play(dsn: str) -> Any:
        shopper, other = Client(dsn), Client(dsn)
        other(f"BEGIN; INSERT INTO requests SELECT 'key {key}'").result()
        insert = f"INSERT INTO requests VALUES ('key {key}') {clause}"
        answers = [shopper(sql, 1) for sql in (("BEGIN", insert, SELL) if first else ("BEGIN", SELL, insert))]
        other(end).result()
        return [answer.result() for answer in answers], shopper("COMMIT").result()
    return play


compare(STOCK + "CREATE TABLE requests (key text PRIMARY KEY)", {
    "it commits": beside(1, "COMMIT"),
    "it rolls back": beside(2, "ROLLBACK"),
    "a duplicate is skipped": beside(3, "COMMIT", "ON CONFLICT DO NOTHING"),
    "an order that inserts first": ["BEGIN", "INSERT INTO requests VALUES ('key 4') ", SELL, "COMMIT"],
    "the next of its kind": beside(5, "COMMIT", first=True),
}, defers=True)
