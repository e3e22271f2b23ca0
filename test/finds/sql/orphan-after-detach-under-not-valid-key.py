#!/usr/bin/python3
"""DETACH PARTITION of a parent table is checked against a NOT VALID foreign key from another store too.
The control validates the key first."""
from pair import pair
from rig import CONTROL

SCHEMA = """
CREATE TABLE b_orders (id int PRIMARY KEY) PARTITION BY RANGE (id);
CREATE TABLE b_orders_old PARTITION OF b_orders FOR VALUES FROM (0) TO (10);
CREATE TABLE b_orders_new PARTITION OF b_orders FOR VALUES FROM (10) TO (20);
CREATE TABLE a_invoices (id int PRIMARY KEY, "order" int);
ALTER TABLE a_invoices ADD CONSTRAINT of_order FOREIGN KEY ("order") REFERENCES b_orders NOT VALID;
INSERT INTO b_orders VALUES (1), (11);
INSERT INTO a_invoices VALUES (1, 1), (2, 11);
"""

with pair(SCHEMA + ("ALTER TABLE a_invoices VALIDATE CONSTRAINT of_order" if CONTROL else "")) as p:
    p.compare("ALTER TABLE b_orders DETACH PARTITION b_orders_old")
    p.compare('SELECT * FROM a_invoices i WHERE NOT EXISTS (SELECT FROM b_orders o WHERE o.id = i."order")')
    p.finish()
