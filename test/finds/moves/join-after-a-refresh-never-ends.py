#!/usr/bin/python3
"""A job refreshes two materialized views over two stores in one transaction. CONTROL=1 commits between the two."""
import pathlib
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from rig import CONTROL, answer, cluster, connect, verdict

with cluster("shared,s1", nodes=1, routers=1) as c:
    db = connect(c.routers()[0], options="-c statement_timeout=20s")
    db.execute("""CREATE TABLE orders (k int PRIMARY KEY); CREATE TABLE customer (k int PRIMARY KEY); INSERT INTO orders VALUES (1); INSERT INTO customer VALUES (1);
        CREATE MATERIALIZED VIEW daily AS SELECT k FROM orders JOIN customer USING (k);
        CREATE MATERIALIZED VIEW total AS SELECT count(*) FROM orders JOIN customer USING (k)""")
    c.split("g", "orders", "s1")
    for attempt in range(3):
        db.execute("BEGIN")
        db.execute("REFRESH MATERIALIZED VIEW daily")
        if CONTROL:
            db.execute("COMMIT")
        got = answer(db, "REFRESH MATERIALIZED VIEW total")
        db.execute("COMMIT")
        if got == "REFRESH MATERIALIZED VIEW":
            verdict(True, "both views are refreshed")
    verdict(False, f"expected the second refresh to succeed in one of three attempts, got {got}")
