#!/usr/bin/python3
"""COMMIT raises an error if a failover has taken the transaction's savepoints.

The application ignores a duplicate key under a savepoint, as get-or-create does, and psycopg's nested transaction() only logs
that ROLLBACK TO has failed. CONTROL=1 kills no node.
"""
import pathlib
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
import psycopg
from rig import CONTROL, answer, cluster, connect, verdict

with cluster("shared,s1", routers=1) as c:
    conn = connect(c.routers()[0])
    conn.execute("CREATE TABLE orders (id int PRIMARY KEY); CREATE TABLE tags (id int PRIMARY KEY); INSERT INTO tags VALUES (0)")
    c.split("g", "orders", "s1")
    told = "committed"
    try:
        with conn.transaction():
            conn.execute("INSERT INTO orders VALUES (1)")
            if not CONTROL:
                c.kill(c.primary("s1")["name"])
            try:
                with conn.transaction():
                    conn.execute("INSERT INTO tags VALUES (0)")
            except psycopg.errors.UniqueViolation:
                print("  the tag exists already")
    except psycopg.Error as error:
        told = f"failed with {error.sqlstate}"
    orders = answer(connect(c.routers()[0]), "SELECT id FROM orders")
    verdict((told == "committed") == (orders == [(1,)]), f"the application saw that its transaction {told}, and the orders are {orders}")
