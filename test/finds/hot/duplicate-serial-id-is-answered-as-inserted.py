#!/usr/bin/python3
"""With a sequence behind its table, an INSERT in a deferring transaction gets 23505, or skips the row."""
from crowd import SELL, STOCK, compare

SCHEMA = STOCK + "CREATE TABLE orders (id serial PRIMARY KEY, n int); INSERT INTO orders SELECT generate_series(1, 100), 0"

compare(SCHEMA, {
    "a duplicate": ["BEGIN", SELL, "INSERT INTO orders (n) VALUES (1) RETURNING id", "COMMIT"],
    "ON CONFLICT DO NOTHING": ["BEGIN", SELL, "INSERT INTO orders (n) VALUES (1) ON CONFLICT DO NOTHING", "COMMIT"],
})
