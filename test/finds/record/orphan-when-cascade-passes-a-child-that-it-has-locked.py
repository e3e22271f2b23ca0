#!/usr/bin/python3
"""A REPEATABLE READ transaction adds a line to an order, and then deletes or rekeys the order's customer in another store. Meanwhile another
session has updated that order. PostgreSQL gives 40001. No order may be left without its customer (P7). The control adds no line."""
import pathlib
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from rig import CONTROL, answer, cluster, connect, verdict

with cluster("shared,s1", nodes=1, routers=1) as c:
    one, other = (connect(c.routers()[0]) for _ in range(2))
    one.execute("""CREATE TABLE customers (id int PRIMARY KEY); INSERT INTO customers VALUES (1), (2);
        CREATE TABLE orders (id int PRIMARY KEY, customer int REFERENCES customers ON DELETE CASCADE ON UPDATE CASCADE, state text);
        CREATE TABLE lines ("order" int REFERENCES orders ON DELETE CASCADE); INSERT INTO orders VALUES (1, 1), (2, 2)""")
    c.split("sales", "orders,lines", "s1")
    for n, removal in enumerate(["DELETE FROM customers WHERE id = 1", "UPDATE customers SET id = 20 WHERE id = 2"], 1):
        one.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
        one.execute("SELECT FROM orders" if CONTROL else f"INSERT INTO lines VALUES ({n})")
        other.execute(f"UPDATE orders SET state = 'paid' WHERE id = {n}")
        print(removal, answer(one, removal), answer(one, "COMMIT"))
    orphans = answer(other, "SELECT * FROM orders WHERE customer NOT IN (SELECT id FROM customers)")
    verdict(orphans == [], f"expected no order without its customer, got {orphans}")
