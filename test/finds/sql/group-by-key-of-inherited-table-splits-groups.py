#!/usr/bin/python3
"""GROUP BY the primary key of a table with heirs splits its groups in a join across stores, so the sums are wrong.

Breaks T1 and Q1. Cause: spellOut (join/group.go) adds each column whose name occurs outside an aggregate to GROUP BY, here `qty` for the result's
alias in ORDER BY. That is harmless only if the key is unique, and a primary key does not cover a table's heirs. CONTROL=1 orders by position.
"""
from pair import pair
from rig import CONTROL

SCHEMA = """CREATE TABLE products (id int PRIMARY KEY); INSERT INTO products SELECT generate_series(1, 300);
    CREATE TABLE a_stock (id int PRIMARY KEY, qty int); CREATE TABLE totals (id int, qty int);
    CREATE TABLE a_stock_north (PRIMARY KEY (id)) INHERITS (a_stock); INSERT INTO a_stock_north VALUES (1, 10), (2, 5);
    CREATE TABLE a_stock_south (PRIMARY KEY (id)) INHERITS (a_stock); INSERT INTO a_stock_south VALUES (1, 7), (2, 1); ANALYZE"""
TOTALS = f"SELECT s.id, sum(qty) AS qty FROM a_stock s JOIN products USING (id) GROUP BY s.id ORDER BY {'2' if CONTROL else 'qty'}"

with pair(SCHEMA, s2="") as p:
    p.compare(TOTALS)
    p.compare(f"INSERT INTO totals {TOTALS}")
    p.finish()
