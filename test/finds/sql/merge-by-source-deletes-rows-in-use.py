#!/usr/bin/python3
"""MERGE ... WHEN NOT MATCHED BY SOURCE AND NOT EXISTS (another store's orders) THEN DELETE deletes products that have orders.

Breaks T1 and Q2; sql.md says that this form works at REPEATABLE READ. It needs PostgreSQL 17 or later. Cause: in that clause PostgreSQL hides the
source, so a bare `sku` is the target's. `merge` (join/query.go) reads every WHEN in one scope, where the target has unknown columns, so it takes
the name for the source's, and fetches only the orders of the source's keys. CONTROL=1 writes p.sku.
"""
import os

os.environ["CLEAVE_PG_BIN"] = os.environ["CLEAVE_NEWER_PG_BIN"]
from pair import pair
from rig import CONTROL

SCHEMA = """CREATE TABLE products (sku int PRIMARY KEY, price int); INSERT INTO products SELECT i, 1 FROM generate_series(1, 8) i;
    CREATE TABLE feed (sku int PRIMARY KEY, price int); INSERT INTO feed VALUES (1, 5), (2, 5);
    CREATE TABLE a_orders (id int PRIMARY KEY, product int); INSERT INTO a_orders SELECT i, i % 6 + 1 FROM generate_series(1, 600) i; ANALYZE"""
SKU = "p.sku" if CONTROL else "sku"

with pair(SCHEMA, s2="") as p:
    p.both("BEGIN ISOLATION LEVEL REPEATABLE READ")
    p.compare(f"""MERGE INTO products p USING feed f ON p.sku = f.sku WHEN MATCHED THEN UPDATE SET price = f.price
        WHEN NOT MATCHED BY SOURCE AND NOT EXISTS (SELECT FROM a_orders WHERE product = {SKU}) THEN DELETE""")
    p.both("COMMIT")
    p.compare("SELECT sku FROM products ORDER BY 1")
    p.finish()
