#!/usr/bin/python3
"""A statement across stores that names one WITH query twice loses rows, so a DELETE removes rows that it must keep.

Breaks T1, Q1 and Q2. Cause: `with` (join/query.go) takes the targets from a CTE that is named twice, but leaves each column's source. So both
mentions give links from one scan, and `matching` (link.go) ANDs those over a single row of it: t.src = k.id AND t.dst = k.id.
CONTROL=1 spells the query out twice under two names.
"""
from pair import pair
from rig import CONTROL

SCHEMA = """CREATE TABLE accounts (id int PRIMARY KEY, owner int); INSERT INTO accounts SELECT i, i / 3 FROM generate_series(1, 300) i;
    CREATE TABLE a_transfers (id int PRIMARY KEY, src int, dst int); INSERT INTO a_transfers SELECT i, i % 30, i / 30 % 30 FROM generate_series(1, 900) i;
    CREATE TABLE a_waivers (transfer int PRIMARY KEY); INSERT INTO a_waivers VALUES (1), (94), (95), (123);
    CREATE TABLE a_internal (transfer int); ANALYZE"""
MINE = "(SELECT id FROM accounts WHERE owner = 1)"
WITH, OTHER = (f"WITH mine AS {MINE}, too AS {MINE}", "too") if CONTROL else (f"WITH mine AS {MINE}", "mine")
INTERNAL = f"SELECT t.id FROM a_transfers t JOIN mine s ON s.id = t.src JOIN {OTHER} d ON d.id = t.dst"

with pair(SCHEMA, s2="") as p:
    p.compare(f"{WITH} SELECT count(*) FROM a_transfers WHERE src IN (SELECT id FROM mine) AND dst IN (SELECT id FROM {OTHER})")
    p.compare(f"{WITH} {INTERNAL} ORDER BY 1")
    p.compare(f"{WITH} INSERT INTO a_internal {INTERNAL}")
    p.compare(f"{WITH} DELETE FROM a_waivers WHERE transfer NOT IN ({INTERNAL})")
    p.compare("TABLE a_waivers ORDER BY 1")
    p.finish()
