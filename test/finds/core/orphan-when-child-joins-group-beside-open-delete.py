#!/usr/bin/python3
# Expected to fail.
"""With no fault: a transaction deletes a parent, and takes the key's lock in the child's store. While it is open, the child table joins a group, which is moved
and flipped. The flip does not wait for it, a child is inserted in the new store, where nobody holds that lock, and both commit. Breaks P7 and B2."""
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
