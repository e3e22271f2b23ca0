#!/usr/bin/python3
"""Another client changes a child after a REPEATABLE READ snapshot. Each cascade to another store then ends as on one PostgreSQL, and leaves no orphan."""
import itertools

from pair import pair

SCHEMA = """CREATE TABLE a_orders (id int PRIMARY KEY);
    CREATE TABLE lines (id int, "order" int REFERENCES a_orders ON DELETE CASCADE ON UPDATE CASCADE, qty int) PARTITION BY LIST (id);
    CREATE TABLE lines_1 PARTITION OF lines FOR VALUES IN (1); CREATE TABLE lines_rest PARTITION OF lines DEFAULT"""
CHANGES = ["DELETE FROM lines WHERE id = 1", 'UPDATE lines SET "order" = 2 WHERE id = 1', "UPDATE lines SET qty = 5 WHERE id = 1",
           "UPDATE lines SET id = 9 WHERE id = 1", "SELECT FROM lines FOR UPDATE", "DELETE FROM lines; INSERT INTO lines VALUES (1, 1)"]

with pair(SCHEMA, s2="") as p:
    others = p.connect()
    for change, removal in itertools.product(CHANGES, ("DELETE FROM a_orders", "UPDATE a_orders SET id = 3")):
        p.both("DELETE FROM a_orders; INSERT INTO a_orders VALUES (1), (2); INSERT INTO lines VALUES (1, 1), (2, 1)")
        p.both("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT FROM a_orders")
        for other in others:
            other.execute(change)
        for sql in f"{removal} WHERE id = 1 -- {change}", "COMMIT", "TABLE lines ORDER BY id":
            p.compare(sql, may_refuse=False)
    p.finish()
