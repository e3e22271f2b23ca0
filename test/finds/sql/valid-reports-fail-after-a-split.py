#!/usr/bin/python3
"""Once the database is split, a query on pg_class that names reltuples and groups by c.oid gets a false 42803.

Promise: T1. Cause: overlay puts a subquery, which has no primary key, in the place of pg_class. CONTROL=1 moves nothing.
"""
import pathlib
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from rig import CONTROL, answer, cluster, connect, verdict

with cluster("shared,s1", nodes=1, routers=1) as c:
    conn = connect(c.routers()[0])
    conn.execute("CREATE TABLE orders (id int PRIMARY KEY)")
    if not CONTROL:
        c.split("g", "orders", "s1")
    sizes = answer(conn, "SELECT relname, reltuples <= 0, count(*) FROM pg_class c JOIN pg_index ON indrelid = c.oid WHERE relname = 'orders' GROUP BY c.oid")
    verdict(sizes == [("orders", True, 1)], f"the report gave {sizes}")
