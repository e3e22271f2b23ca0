#!/usr/bin/python3
# Needs the newer PostgreSQL.
"""ALTER COLUMN ... SET EXPRESSION at either end of a foreign key between stores is checked against the real rows (P7, T1).

The control moves nothing.
"""
from pair import pair
from rig import CONTROL

SCHEMA = """CREATE TABLE regions (n int, id int GENERATED ALWAYS AS (n) STORED PRIMARY KEY); INSERT INTO regions VALUES (1), (2);
CREATE TABLE a_shops (code int, region int GENERATED ALWAYS AS (code / 100) STORED REFERENCES regions); INSERT INTO a_shops VALUES (102)"""

with pair(SCHEMA, "" if CONTROL else "a_*", "") as p:
    for table, column, expression in (("a_shops", "region", "code % 100"), ("a_shops", "region", "code"), ("regions", "id", "n + 1"), ("regions", "id", "n + 5")):
        p.compare(f"ALTER TABLE {table} ALTER {column} SET EXPRESSION AS ({expression})", may_refuse=False)
    for sql in ("TABLE a_shops", "TABLE regions", "INSERT INTO a_shops VALUES (9)", "DELETE FROM regions", "SELECT convalidated FROM pg_constraint WHERE conname = 'a_shops_region_fkey'"):
        p.compare(sql, may_refuse=False)
    p.finish()
