#!/usr/bin/python3
"""Foreign keys hold between stores, with PostgreSQL's errors and actions (P7), also those of a table that DDL takes into a moved group.

An empty table of the first store that has a foreign key is attached as a partition of a moved table. (SET DEFAULT nextval of the group's
sequence, and INHERIT, do the same.) The DDL succeeds. From then on every insert into that partition fails, and so does EVERY delete from the parent.

Cause: 54_key_ddl.sql, relist_stand_ins lists only keys whose pg_constraint row is recent, and not the older keys from or to a table that has just changed
groups. And refresh_stand_ins builds only the keys that are 'added', so a key that was listed before (its other end is in a third store) gets no stand-in in
the table's new store. CONTROL=1 adds the key after the table is attached.
"""
import pathlib
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from rig import CONTROL, answer, cluster, connect, verdict

with cluster(nodes=1, routers=1) as c:
    db = connect(c.routers()[0])
    db.execute("""CREATE TABLE customers (id int PRIMARY KEY); INSERT INTO customers VALUES (1), (2);
        CREATE TABLE orders (year int, customer int) PARTITION BY LIST (year)""")
    c.split("orders", "orders", "s1")
    steps = ["ALTER TABLE new_year ADD FOREIGN KEY (customer) REFERENCES customers", "ALTER TABLE orders ATTACH PARTITION new_year FOR VALUES IN (2028)"]
    db.execute("CREATE TABLE new_year (LIKE orders)")
    done = [answer(db, sql) for sql in (steps[::-1] if CONTROL else steps)]
    if "ERROR 0A000" in done:
        verdict(True, "the schema change was refused")
    got = [answer(db, sql) for sql in ("INSERT INTO orders VALUES (2028, 1)", "INSERT INTO orders VALUES (2028, 9)", "DELETE FROM customers WHERE id = 2")]
    verdict(got == ["INSERT 0 1", "ERROR 23503", "DELETE 1"], f"an order, an orphan and the delete of a customer with no orders gave {got}")
