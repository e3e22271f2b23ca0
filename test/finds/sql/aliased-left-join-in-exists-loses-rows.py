#!/usr/bin/python3
"""EXISTS and IN over a LEFT JOIN that has an alias find every row (T1). CONTROL=1 leaves the alias out."""
from pair import pair
from rig import CONTROL

SCHEMA = """CREATE TABLE customers (id int PRIMARY KEY); INSERT INTO customers SELECT generate_series(1, 6);
CREATE TABLE a_orders (order_id int PRIMARY KEY); INSERT INTO a_orders SELECT generate_series(1, 5);
CREATE TABLE a_invoices (order_id int PRIMARY KEY, payer int); INSERT INTO a_invoices SELECT i, i FROM generate_series(1, 5) i"""
BILLED = "(a_orders LEFT JOIN a_invoices USING (order_id))" + ("" if CONTROL else " billed")

with pair(SCHEMA, s2="") as p:
    p.compare(f"SELECT id FROM customers WHERE id IN (SELECT payer FROM {BILLED}) ORDER BY id")
    p.compare(f"DELETE FROM customers c WHERE NOT EXISTS (SELECT FROM {BILLED} WHERE payer = c.id)")
    p.compare("SELECT id FROM customers ORDER BY id")
    p.finish()
