#!/usr/bin/python3
"""LIMIT over a view, subquery or CTE that has an ORDER BY and spans stores returns the first rows.
The control repeats the ORDER BY beside the LIMIT."""
from pair import pair
from rig import CONTROL

SCHEMA = """
CREATE TABLE customers (id int PRIMARY KEY, name text);
CREATE TABLE a_orders (id int PRIMARY KEY, customer int, total int);
INSERT INTO customers SELECT g, 'n' || g FROM generate_series(1, 200) g;
INSERT INTO a_orders SELECT g, 1 + g % 200, g * 37 % 1000 FROM generate_series(1, 1000) g;
CREATE VIEW largest AS SELECT o.id, o.total, c.name FROM a_orders o JOIN customers c ON c.id = o.customer ORDER BY o.total DESC;
ANALYZE;
"""
SORTED = "SELECT o.id, o.total, c.name FROM a_orders o JOIN customers c ON c.id = o.customer ORDER BY o.total DESC"
AGAIN = "ORDER BY total DESC " if CONTROL else ""

with pair(SCHEMA, s2="") as p:
    p.compare(f"SELECT * FROM largest {AGAIN}LIMIT 3")
    p.compare(f"SELECT * FROM ({SORTED}) page {AGAIN}LIMIT 3 OFFSET 3")
    p.compare(f"WITH ranked AS ({SORTED}) SELECT * FROM ranked {AGAIN}LIMIT 1")
    p.compare(f"WITH gone AS (DELETE FROM a_orders WHERE id IN (SELECT id FROM largest {AGAIN}LIMIT 3) RETURNING total) "
              "SELECT total FROM gone ORDER BY total")
    p.finish()
