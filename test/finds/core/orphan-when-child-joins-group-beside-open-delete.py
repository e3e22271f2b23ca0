#!/usr/bin/python3
"""A foreign key holds when its child table joins a group, moves and flips while a transaction that has deleted a parent in another store
is open.
"""
import pathlib
import sys
import threading

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from rig import CONTROL, answer, cluster, connect, verdict

with cluster("shared,s1,s2", nodes=1) as c:
    ann, bob = (connect(dsn) for dsn in c.routers())
    ann.execute("""CREATE TABLE customers (id int PRIMARY KEY); CREATE TABLE orders (customer int REFERENCES customers); CREATE TABLE other (k int);
        INSERT INTO customers VALUES (1)""")
    c.split("c", "customers", "s1")
    c.split("other", "other", "s2")
    steps = [("group", "create", "o", "--owner", "o", "--tables", "orders"), ("move", "o", "--to", "s2"), ("flip", "o")]
    if CONTROL:  # the group exists before the delete
        c(*steps.pop(0))
    ann.execute("BEGIN; DELETE FROM customers")
    meanwhile = threading.Thread(target=lambda: ([c(*step) for step in steps], print("the insert:", answer(bob, "INSERT INTO orders VALUES (1)"))))
    meanwhile.start()
    meanwhile.join(15)
    print("the delete:", answer(ann, "COMMIT"))
    meanwhile.join()
    orders, customers = answer(bob, "TABLE orders"), answer(bob, "TABLE customers")
    verdict(not orders or bool(customers), f"orders {orders}, customers {customers}")
