#!/usr/bin/python3
"""A REPEATABLE READ delete cascades to another store although one of its children has gone since its snapshot. The control keeps the child with its parent."""
from pair import pair
from rig import CONTROL, connect

CHILD = "a_lines" if CONTROL else "lines"
SCHEMA = f"""CREATE TABLE a_orders (id int PRIMARY KEY); INSERT INTO a_orders VALUES (1);
CREATE TABLE {CHILD} ("order" int REFERENCES a_orders ON DELETE CASCADE); INSERT INTO {CHILD} VALUES (1)"""

with pair(SCHEMA, s2="") as p:
    p.both("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT FROM a_orders")
    for dsn in p.dsns:
        connect(dsn).execute(f"DELETE FROM {CHILD}")
    p.compare("DELETE FROM a_orders", may_refuse=False)
    p.finish()
