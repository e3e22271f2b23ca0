#!/usr/bin/python3
"""After a REPEATABLE READ transaction's snapshot, another session gives a customer's only order to another customer. PostgreSQL then lets the transaction
delete that customer (P7, Q9). The control keeps both tables in one store."""
import pathlib
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from rig import CONTROL, answer, cluster, connect, verdict

with cluster("shared,s1", nodes=1, routers=1) as c:
    one, other = (connect(c.routers()[0]) for _ in range(2))
    one.execute("""CREATE TABLE customers (id int PRIMARY KEY); INSERT INTO customers VALUES (1), (2), (3);
        CREATE TABLE orders (id int PRIMARY KEY, customer int REFERENCES customers); INSERT INTO orders VALUES (1, 1)""")
    c.split("sales", "orders,customers" if CONTROL else "orders", "s1")
    got = []
    for n, level in enumerate(["REPEATABLE READ", "SERIALIZABLE"], 1):
        one.execute(f"BEGIN ISOLATION LEVEL {level}; INSERT INTO customers VALUES (0); DELETE FROM customers WHERE id = 0")
        other.execute("UPDATE orders SET customer = customer + 1")
        got.append(answer(one, f"DELETE FROM customers WHERE id = {n}"))
        one.execute("ROLLBACK")
    verdict("ERROR 23503" not in got, f"expected DELETE 1 of a customer with no order, got {got}")
