#!/usr/bin/python3
"""At REPEATABLE READ, the REFRESH of a view over two stores gets 21000 ("more than one row returned by a subquery") if another session has refreshed
that view since the snapshot. PostgreSQL succeeds, and no client retries 21000. Breaks T1 (a clear error).

Cause (by reading): cleave.begin_refill (store/schema/48_refills.sql) reads pg_class under the old snapshot, which shows both the view's old row and the
one that its own REFRESH ... WITH NO DATA has written. CONTROL=1 leaves the other session out.
"""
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
    db.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; TABLE customer")
    if not CONTROL:
        connect(c.routers()[0]).execute("REFRESH MATERIALIZED VIEW daily")
    got = answer(db, "REFRESH MATERIALIZED VIEW daily")
    verdict(got in ("REFRESH MATERIALIZED VIEW", "ERROR 40001"), f"expected a refresh, or at worst 40001, got {got}")
