#!/usr/bin/python3
"""A block that deletes a parent, and only afterwards switches keys off for a reload, commits orphaned grandchildren.

Breaks P7 and Q12. Cause: the router cascades once the statement has ended, under the settings of that moment. The children are then deleted
under session_replication_role = replica, so their own keys and triggers do not fire. It shares that cause with
cascade-from-a-function-runs-without-its-settings.py. CONTROL=1 moves nothing.
"""
import pathlib
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from rig import CONTROL, answer, cluster, connect, verdict

with cluster("shared,s1", nodes=1) as c:
    db = connect(c.routers()[0])
    db.execute("""CREATE TABLE customers (id int PRIMARY KEY); CREATE TABLE orders (id int PRIMARY KEY, customer int REFERENCES customers ON DELETE CASCADE);
        CREATE TABLE lines ("order" int REFERENCES orders ON DELETE CASCADE); INSERT INTO customers VALUES (1); INSERT INTO orders VALUES (10, 1); INSERT INTO lines VALUES (10)""")
    if not CONTROL:
        c.split("g", "orders,lines", "s1")
    got = answer(db, "DO $$ BEGIN DELETE FROM customers; SET LOCAL session_replication_role = replica; INSERT INTO customers VALUES (2); END $$")
    orphans = db.execute('SELECT * FROM lines WHERE "order" NOT IN (SELECT id FROM orders)').fetchall()
    verdict(not orphans, f"the reload gave {got}, and left these lines with no order: {orphans}")
