#!/usr/bin/python3
"""A transaction that has no lock on a hot row or a key keeps no other writer waiting."""
from collections.abc import Callable
from typing import Any

from crowd import SELL, STOCK, Client, compare

SCHEMA = STOCK + "INSERT INTO stock VALUES (2, 0); CREATE TABLE orders (id int PRIMARY KEY)"
RESTOCK = "UPDATE stock SET qty = qty + 1 WHERE id = 2"


def beside(idle: list[str], other: list[str]) -> Callable[[str], Any]:
    def play(dsn: str) -> str:
        idler, writer = Client(dsn), Client(dsn)
        writer("UPDATE stock SET qty = 0 WHERE id = 2").result()
        for sql in ("BEGIN", *idle):
            idler(sql).result()
        for sql in ("BEGIN", *other):
            writer(sql, 0)
        commit = writer("COMMIT", 12)
        outcome = commit.result() if commit.done() else "still waiting after 12 s"
        idler("ROLLBACK").result()
        commit.result()
        return outcome
    return play


compare(SCHEMA, {
    "sold out, by UPDATE": beside(["UPDATE stock SET qty = qty - 1 WHERE id = 2 AND qty > 0 RETURNING qty"], [RESTOCK]),
    "sold out, by FOR UPDATE": beside(["SELECT qty FROM stock WHERE id = 2 AND qty > 0 FOR UPDATE"], [RESTOCK]),
    "a lock that was rolled back": beside(["SAVEPOINT a", "SELECT qty FROM stock WHERE id = 2 FOR UPDATE", "ROLLBACK TO a"], [RESTOCK]),
    "a key that was rolled back": beside([SELL, "SAVEPOINT a", "INSERT INTO orders VALUES (1)", "ROLLBACK TO a"], [RESTOCK, "INSERT INTO orders VALUES (1)"]),
})
