#!/usr/bin/python3
"""In a sale, an order that is open while a migration gives an enum's label to another member commits with that other member.

Its INSERT of 'paid' is answered. Then 'paid' becomes 'authorized', and 'settled' becomes 'paid'. PostgreSQL stores what is now 'authorized'. cleave
neither makes the DDL wait nor fails the order, and stores what was 'settled'. Breaks contract 2 and 4 (C5, C8).

Cause: a deferred row carries an enum in binary form, which is its label, and the batch looks that up again. The table's digest does not change.
CONTROL=1 leaves the table cold.
"""
from typing import Any

from crowd import SELL, STOCK, Client, compare

SCHEMA = STOCK + "CREATE TYPE state AS ENUM ('paid', 'settled'); CREATE TABLE orders (id int PRIMARY KEY, state state)"


def play(dsn: str) -> Any:
    shopper, migration = Client(dsn), Client(dsn)
    for sql in ("BEGIN", SELL, "INSERT INTO orders VALUES (1, 'paid')"):
        shopper(sql).result()
    renamed = migration("ALTER TYPE state RENAME VALUE 'paid' TO 'authorized'; ALTER TYPE state RENAME VALUE 'settled' TO 'paid'")
    shopper("COMMIT").result()
    assert renamed.result() == "ALTER TYPE"
    return shopper("SELECT id, state::text FROM orders WHERE state <> 'authorized'").result()


compare(SCHEMA, {"orders in another state than they were inserted in": play})
