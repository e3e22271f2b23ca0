#!/usr/bin/python3
# Expected to fail.
"""One client has a hot row locked, and a second waits for it. A third sends an UPDATE ... RETURNING, a DELETE or a SELECT ... FOR UPDATE whose condition is false for that row,
as for a product that is sold out. PostgreSQL answers "no rows" at once. Through a router it waits until the first client ends, or gets 55P03
under a lock_timeout. No fault, and no move. Breaks C3, and hot-rows' "a holder waits for its first hot row as in PostgreSQL".

holdNamed (router/deferral/hold.go) queues a statement for the rows that its key names, whatever the rest of its condition says.

CONTROL=1 sends no crowd, so no table is hot.
"""
from typing import Any

from crowd import STOCK, Client, heat
from rig import CONTROL, answer, cluster, connect, plain, verdict

LOCK = "SELECT FROM stock WHERE id = 1 FOR UPDATE"
MISSES = ["UPDATE stock SET qty = qty - 5000 WHERE id = 1 AND qty >= 5000 RETURNING qty", "SELECT qty FROM stock WHERE id = 1 AND qty >= 5000 FOR UPDATE",
          "DELETE FROM stock WHERE id = 1 AND qty = 0"]


def play(dsn: str, sql: str, crowd: bool) -> Any:
    if crowd:
        heat(dsn)
    with connect(dsn) as clerk, connect(dsn) as buyer, clerk.transaction():
        clerk.execute(LOCK)
        Client(dsn)(LOCK, patience=0.5)
        buyer.execute("SET lock_timeout = '3s'")
        buyer.execute("BEGIN")
        return answer(buyer, sql)


with cluster("shared", nodes=1, routers=1) as c, plain() as reference:
    router = c.routers()[0]
    for dsn in (router, reference):
        connect(dsn).execute(STOCK)
    expected, got = [play(reference, sql, False) for sql in MISSES], [play(router, sql, not CONTROL) for sql in MISSES]
    verdict(got == expected, f"expected {expected}, got {got}")
