#!/usr/bin/python3
"""A store that is written by a function which the router does not see, behind a temporary view or query_to_xml, has a vote in the
commit. So its deferred key fails the whole transaction. CONTROL=1 calls the function directly.
"""
import pathlib
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from compare import differs
from rig import CONTROL, cluster, connect, plain, verdict

SCHEMA = """
CREATE TABLE orders (k int PRIMARY KEY); CREATE TABLE products (k int PRIMARY KEY);
CREATE TABLE reservations (product int REFERENCES products DEFERRABLE INITIALLY DEFERRED);
CREATE FUNCTION reserve() RETURNS int LANGUAGE sql AS 'INSERT INTO reservations VALUES (404) RETURNING product'
"""

with cluster("shared,s1", nodes=1, routers=1) as c, plain() as reference:
    dsn, wrong = c.routers()[0], False
    for each in (dsn, reference):
        connect(each).execute(SCHEMA)
    c.split("g", "orders", "s1")
    for n, call in enumerate(["SELECT * FROM reserved", "SELECT length(query_to_xml('SELECT reserve()', true, true, '')::text) > 0"]):
        wrong |= differs(call, dsn, reference, [
            "CREATE TEMP VIEW reserved AS SELECT reserve()" if n == 0 else "SELECT 1",
            "BEGIN", "SELECT reserve()" if CONTROL else call, f"INSERT INTO orders VALUES ({n})", "COMMIT",
            f"SELECT (SELECT count(*) FROM orders WHERE k = {n}), (SELECT count(*) FROM reservations)",
        ], ["0A000"])
    verdict(not wrong, "expected COMMIT to fail, and neither an order nor a reservation")
