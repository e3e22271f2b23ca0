#!/usr/bin/python3
"""A statement over two stores tells tables of one name in two schemas apart. The control gives the inner table an alias."""
from pair import pair
from rig import CONTROL

SCHEMA = """
CREATE SCHEMA live; CREATE SCHEMA archive;
CREATE TABLE live.orders (id int PRIMARY KEY, total int);
CREATE TABLE archive.orders (id int PRIMARY KEY, total int);
INSERT INTO live.orders SELECT g, g FROM generate_series(1, 10) g;
INSERT INTO archive.orders SELECT g, g FROM generate_series(1, 3) g;
"""
ARCHIVED = ("SELECT 1 FROM archive.orders a WHERE a.id = live.orders.id" if CONTROL else
            "SELECT 1 FROM archive.orders WHERE archive.orders.id = live.orders.id")

with pair(SCHEMA, s1="archive.*", s2="") as p:
    p.compare(f"SELECT id FROM live.orders WHERE NOT EXISTS ({ARCHIVED}) ORDER BY id")
    if not CONTROL:
        p.compare("SELECT live.orders.id FROM live.orders JOIN archive.orders ON archive.orders.id = live.orders.id ORDER BY 1")
    p.compare(f"DELETE FROM live.orders WHERE EXISTS ({ARCHIVED})")
    p.compare("SELECT id FROM live.orders ORDER BY id")
    p.finish()
