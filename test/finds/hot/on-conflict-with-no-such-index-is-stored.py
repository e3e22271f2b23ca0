#!/usr/bin/python3
"""In a sale, an insert whose ON CONFLICT ... WHERE fits no partial index is answered as done and stored. PostgreSQL refuses it with 42P10.

Breaks contract 1 (C3). Cause: hasArbiter (shape/insert.go) takes any WHERE for the index's predicate. Only the planner tests that, and
nothing plans the statement. CONTROL=1 leaves the table cold.
"""
from crowd import SELL, STOCK, compare

SCHEMA = STOCK + "CREATE TABLE orders (id int PRIMARY KEY, cart int, state text); CREATE UNIQUE INDEX ON orders (cart) WHERE state = 'open'"
compare(SCHEMA, {
    "another predicate": ["BEGIN", SELL, "INSERT INTO orders VALUES (1, 7, 'open') ON CONFLICT (cart) WHERE state <> 'done' DO NOTHING", "COMMIT", "TABLE orders"],
})
