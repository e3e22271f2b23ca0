#!/usr/bin/python3
# Expected to fail.
"""A row that a transaction has inserted in the first store has that transaction's id as its xmin, also if the insert follows that of its parent.

Such an insert runs ahead of its barrier, under a savepoint. CONTROL=1 sends no cross-store transaction first, so it needs no barrier.
"""
import pathlib
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from rig import CONTROL, answer, cluster, connect, verdict

with cluster("shared,s1", nodes=1, routers=1) as c:
    conn = connect(c.routers()[0])
    conn.execute("""CREATE TABLE orders (id int PRIMARY KEY); CREATE TABLE lines (order_id int REFERENCES orders);
        CREATE TABLE stock (id int PRIMARY KEY, n int); INSERT INTO stock VALUES (1, 0)""")
    c.split("stock", "stock", "s1")
    found = []
    for n in range(1, 20):
        if not CONTROL:
            conn.execute(f"BEGIN; UPDATE stock SET n = n + 1 WHERE id = 1; INSERT INTO orders VALUES (-{n}); COMMIT")
        for sql in "BEGIN", f"INSERT INTO orders VALUES ({n})", f"INSERT INTO lines VALUES ({n})":
            conn.execute(sql)
        found += answer(conn, "SELECT count(*) FROM lines WHERE xmin = pg_current_xact_id()::xid")
        conn.execute("COMMIT")
    verdict(set(found) == {(1,)}, f"{found.count((0,))} of {len(found)} transactions did not find their own row by its xmin")
