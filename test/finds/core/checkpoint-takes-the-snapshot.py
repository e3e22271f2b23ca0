#!/usr/bin/python3
# Expected to fail.
"""At REPEATABLE READ, a CHECKPOINT that comes first takes the transaction's snapshot, which on PostgreSQL it does not. CONTROL=1 sends SHOW in its place.

TakesSnapshot in internal/router/txn/snapshot.go goes by a statement's kind, and CHECKPOINT has none of its own.
"""
import pathlib
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from rig import CONTROL, answer, cluster, connect, verdict

with cluster("shared,s1", nodes=1, routers=1) as c:
    writer, reader = (connect(c.routers()[0]) for _ in range(2))
    writer.execute("CREATE TABLE orders AS SELECT 0 AS n")
    c.split("g", "orders", "s1")
    reader.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
    reader.execute("SHOW work_mem" if CONTROL else "CHECKPOINT")
    writer.execute("UPDATE orders SET n = 1")
    got = answer(reader, "TABLE orders")
    verdict(got == [(1,)], f"expected the first query to see 1, got {got}")
