#!/usr/bin/python3
"""Once a client has been shown an order's effect on a hot row, a later transaction on another connection sees that order (P6)."""
from crowd import Client
from rig import CONTROL, answer, cluster, connect, verdict
from turns import SCHEMA, TAKE, throng

with cluster("shared", nodes=1, routers=1) as c:
    router = c.routers()[0]
    connect(router).execute(SCHEMA)
    first, second, reader, direct = Client(router), Client(router), Client(router), connect(c.primary("shared")["dsn"])
    throng(c, TAKE.format(0))
    for sql in ("BEGIN", TAKE.format(1), "INSERT INTO sales VALUES (2, 1, 1)"):
        first(sql).result()
    answer(direct, "BEGIN; SELECT FROM buyers WHERE id = 2 FOR UPDATE NOWAIT")  # which keeps the first from its commit, if its insert is deferred
    committed = first("COMMIT", 0)
    if CONTROL:
        direct.execute("ROLLBACK")
        committed.result()
    second("BEGIN").result()
    shown = second(TAKE.format(1), 8)
    if not shown.done():
        direct.execute("ROLLBACK")
    ahead, seen = shown.result()[0][0] - 1, reader("SELECT count(*) FROM sales").result()[0][0]
    direct.close()
    verdict(ahead == seen and second("COMMIT", 8).result() == "COMMIT", f"a client was shown {ahead} orders ahead of it, and a later transaction saw {seen}")
