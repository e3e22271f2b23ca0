#!/usr/bin/python3
# Expected to fail.
"""At REPEATABLE READ, PostgreSQL takes the snapshot when a driver prepares the first query. Through a router that query sees what commits until it runs.

Cause: a Parse message does not count as the transaction's first query. CONTROL=1 prepares by SQL."""
from pair import pair
from rig import CONTROL, answer

with pair("CREATE TABLE a_orders (id int PRIMARY KEY)", s2="") as p:
    seen = []
    for reader, writer in zip((p.theirs, p.ours), reversed(p.connect())):
        reader.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
        if CONTROL:
            reader.execute("PREPARE q AS TABLE a_orders")
        else:
            reader.pgconn.prepare(b"q", b"TABLE a_orders")
        writer.execute("INSERT INTO a_orders VALUES (1)")
        seen.append(answer(reader, "TABLE a_orders"))
    p.judge("the first query", *seen)
    p.finish()
