#!/usr/bin/python3
"""GROUP BY a fetched table's primary key together with ROLLUP or CUBE of another of its columns gives subtotal rows with a NULL.
The control groups by a column that is not the primary key."""
from pair import pair
from rig import CONTROL

SCHEMA = """
CREATE TABLE b_customers (id int PRIMARY KEY, name text, region text);
CREATE TABLE a_orders (id int PRIMARY KEY, customer int, total int);
INSERT INTO b_customers SELECT g, 'n' || g, 'r' || g % 3 FROM generate_series(1, 200) g;
INSERT INTO a_orders SELECT g, 1 + g % 200, g FROM generate_series(1, 1000) g;
ANALYZE;
"""
KEY = "c.name" if CONTROL else "c.id"
JOINED = "FROM b_customers c JOIN a_orders o ON o.customer = c.id WHERE c.id < 3"

with pair(SCHEMA) as p:
    p.compare(f"SELECT {KEY}, c.region, grouping(c.region), sum(o.total) {JOINED} GROUP BY {KEY}, ROLLUP (c.region) ORDER BY 1, 2")
    p.compare(f"SELECT sum(total) FROM (SELECT c.region, sum(o.total) AS total {JOINED} GROUP BY {KEY}, CUBE (c.region)) r WHERE region IS NOT NULL")
    p.finish()
