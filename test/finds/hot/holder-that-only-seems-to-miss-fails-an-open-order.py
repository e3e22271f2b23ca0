#!/usr/bin/python3
"""A sale ends while a holder's transaction is open, so its `ends > CURRENT_TIMESTAMP` is still true. It does not wait for an open order
that has been shown an id, and that order gets 40001. On one PostgreSQL it waits, and both commit. Breaks H25. CONTROL=1 writes now().

Cause: findsNoRow in internal/router/deferral/hold.go tries the condition on another connection, whose CURRENT_TIMESTAMP and 'now' are later.
It finds no row there, so the statement skips the queue. A row that comes to match between that look and the statement does the same.
"""
from crowd import SELL, STOCK, Client, heat
from rig import CONTROL, cluster, connect, verdict

ORDER = "BEGIN", SELL, "INSERT INTO hold DEFAULT VALUES RETURNING id"

with cluster("shared", nodes=1, routers=1) as c:
    dsn = c.routers()[0]
    connect(dsn).execute(STOCK + "CREATE TABLE hold (id bigserial PRIMARY KEY); ALTER TABLE stock ADD ends timestamptz")
    order, holder = Client(dsn), Client(dsn)
    heat(dsn)
    for sql in (*ORDER, "COMMIT") * 2:  # so that the router knows this kind of order
        order(sql).result()
    holder("BEGIN").result()
    order("UPDATE stock SET ends = clock_timestamp() WHERE id = 1").result()
    for sql in ORDER:
        order(sql).result()
    taken = holder(f"{SELL} AND ends > {'now()' if CONTROL else 'CURRENT_TIMESTAMP'} RETURNING id", 1)
    theirs = holder("COMMIT")
    got = order("COMMIT").result(), taken.result(), theirs.result()
    verdict(got == ("COMMIT", [(1,)], "COMMIT"), f"expected both to commit, got {got}")
