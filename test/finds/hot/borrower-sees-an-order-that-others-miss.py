#!/usr/bin/python3
"""Once a client has been shown an order's effect on a hot row, a later transaction on another connection sees that order (P6), or the client gets 40001."""
from crowd import Client
from loans import SCHEMA, TAKE, lend
from rig import CONTROL, cluster, connect, verdict

with cluster("shared", nodes=1, routers=1) as c:
    router = c.routers()[0]
    connect(router).execute(SCHEMA)
    first, second, reader, direct = Client(router), Client(router), Client(router), connect(c.primary("shared")["dsn"])
    lend(c, TAKE.format(0))
    for sql in ("BEGIN", TAKE.format(1), "INSERT INTO sales VALUES (2, 1, 1)"):
        first(sql).result()
    direct.execute("BEGIN; SELECT FROM buyers WHERE id = 2 FOR UPDATE")  # which keeps the first from its commit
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
    void = second("COMMIT", 8).result() == "ERROR 40001"  # its row was handed on before the first order met the lock
    verdict(ahead == seen or void, f"a client was shown {ahead} orders ahead of it, and a later transaction saw {seen}")
