#!/usr/bin/python3
"""An order that has been shown an id commits however long it takes, and so do those that wait for it. A deadlock with it is still broken."""
import time
from collections.abc import Callable
from typing import Any

from crowd import FILLER, SELL, STOCK, Client, compare

ORDER = "INSERT INTO orders DEFAULT VALUES RETURNING id > 0"
KEYED = "INSERT INTO requests VALUES (1)"


def shopping(dsn: str, *statements: str) -> Client:
    shopper = Client(dsn)
    for sql in ("BEGIN", *statements):
        shopper(sql).result()
    return shopper


def beside(*others: list[str], own: str = ORDER, works: bool = False, seconds: float = 2.5) -> Callable[[str], Any]:
    def play(dsn: str) -> Any:
        shopper = shopping(dsn, SELL, own)
        answers = [client(sql, 0.05) for statements in others for client in [Client(dsn)] for sql in statements]
        if works:
            shopper(f"SELECT pg_sleep({seconds})").result()
        else:
            time.sleep(seconds)
        return shopper("COMMIT").result(), [answer.result() for answer in answers]
    return play


def elsewhere(dsn: str) -> Any:
    shopper, other = shopping(dsn, SELL, ORDER), Client(dsn)
    statements = ["UPDATE stock SET qty = qty + 1 WHERE id < 1", "WITH w AS (SELECT 0 n) UPDATE stock SET qty = qty + 1 FROM w WHERE id = n", "BEGIN", FILLER, ORDER, "COMMIT",
                  "SET lock_timeout = 200", "BEGIN", SELL, "ROLLBACK"]
    return [other(sql).result(30) for sql in statements], shopper("COMMIT").result()


def failed(dsn: str) -> Any:
    shopper, other = shopping(dsn, SELL, ORDER, "SELECT 1 / 0"), Client(dsn)
    return [other(sql).result(30) for sql in CHECKOUT], shopper("COMMIT").result()


def deadlock(dsn: str) -> Any:
    clerk, shopper = shopping(dsn, "SELECT pg_advisory_xact_lock(1)"), shopping(dsn, SELL, ORDER)
    answers = [clerk("SELECT FROM stock WHERE id = 1 FOR UPDATE"), shopper("SELECT pg_advisory_xact_lock(1)"), clerk("COMMIT", 0), shopper("COMMIT", 0)]
    return [answer.result(30) for answer in answers].count("COMMIT") > 0


CHECKOUT = ["BEGIN", SELL, ORDER, "COMMIT"]
compare(STOCK + "CREATE TABLE orders (id serial PRIMARY KEY); CREATE TABLE requests (key int PRIMARY KEY)", {
    "the first orders": CHECKOUT * 3,
    "later orders": beside(CHECKOUT, CHECKOUT, CHECKOUT, seconds=6),
    "a slow statement": beside(CHECKOUT, works=True),
    "a holder": beside(["BEGIN", "SELECT qty FROM stock WHERE id = 1 FOR UPDATE", ORDER, "COMMIT"]),
    "a range": beside(["UPDATE stock SET qty = qty + 50 WHERE id > 0 RETURNING qty"]),
    "the same key": beside(["BEGIN", SELL, "INSERT INTO requests VALUES (2)", KEYED, "COMMIT"], own=KEYED),
    "other rows, and a timeout": elsewhere,
    "an order that has failed": failed,
    "a deadlock": deadlock,
}, defers=True)
