#!/usr/bin/python3
"""A restock that names no key, and has ended before a checkout begins, does not make that checkout fail."""
from crowd import SELL, STOCK, compare

SCHEMA = STOCK + "CREATE TABLE prices (id int); CREATE TABLE orders (id serial PRIMARY KEY); INSERT INTO orders DEFAULT VALUES"
RESTOCK = [SELL, "UPDATE stock SET qty = 500 WHERE id > 0"]

compare(SCHEMA, {
    "it reads after its update": [*RESTOCK, "BEGIN", SELL, "SELECT * FROM prices", "COMMIT"] * 3,
    "it is shown an id": [*RESTOCK, "BEGIN", SELL, "INSERT INTO orders DEFAULT VALUES RETURNING id > 0", "COMMIT"] * 3,
})
