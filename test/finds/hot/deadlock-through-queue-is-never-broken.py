#!/usr/bin/python3
"""A deadlock that goes through a hot row's queue, by way of a migration or an advisory lock, is broken."""
from collections.abc import Sequence
from concurrent.futures import Future, wait
from typing import Any

from crowd import SELL, STOCK, Client, compare

SCHEMA = STOCK + "INSERT INTO stock VALUES (2, 1000); CREATE TABLE products (id int PRIMARY KEY)"
LOCK = "SELECT qty FROM stock WHERE id = {} FOR UPDATE"


def outcome(clients: Sequence[Client], last: Sequence[Future[Any]]) -> str:
    stuck = len(wait(last, 40).not_done)
    while wait(last, 0.5).not_done:
        for client in clients:
            client.conn.cancel()
    return f"{stuck} clients still wait after 40 s" if stuck else "all have ended"


def migration(dsn: str) -> str:
    """Three checkouts lock one product and read `products`, the third in the other order. Meanwhile a column is added to `products`."""
    first, second, third, admin = clients = [Client(dsn) for _ in range(4)]
    first("BEGIN")
    first(LOCK.format(2)).result()
    last = [second(f"BEGIN; {LOCK.format(2)}; COMMIT")]
    third("BEGIN")
    third("SELECT count(*) FROM products").result()
    third(LOCK.format(2))
    last += [third("COMMIT", 0), admin("ALTER TABLE products ADD colour text")]
    first("SELECT count(*) FROM products", 0)
    return outcome(clients, [*last, first("COMMIT", 0)])


def advisory(dsn: str) -> str:
    """A true deadlock, between a row and a session's advisory lock. One PostgreSQL gives one of the two 40P01."""
    first, second, third = clients = [Client(dsn) for _ in range(3)]
    first("BEGIN")
    first(LOCK.format(1)).result()
    last = [second(f"BEGIN; {LOCK.format(1)}; COMMIT")]
    third("SELECT pg_advisory_lock(1)").result()
    third(SELL)
    last.append(third("SELECT pg_advisory_unlock(1)", 0))
    first("SELECT pg_advisory_xact_lock(1)", 0)
    return outcome(clients, [*last, first("COMMIT", 0)])


compare(SCHEMA, {"a migration": migration, "an advisory lock": advisory})
