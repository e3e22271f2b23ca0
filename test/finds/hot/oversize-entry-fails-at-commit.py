#!/usr/bin/python3
"""An order's insert whose value is too big for a GIN index gets 54000, and not 40001 at its commit."""
import random

from crowd import SELL, STOCK, compare

SCHEMA = STOCK + "CREATE TABLE orders (id int PRIMARY KEY, tags text[]); CREATE INDEX ON orders USING gin (tags)"
ORDER = ["BEGIN", SELL, f"INSERT INTO orders VALUES (1, '{{{random.Random(1).randbytes(4000).hex()}}}')", "COMMIT"]

compare(SCHEMA, {"first try": ORDER, "second try": ORDER, "third try": ORDER})
