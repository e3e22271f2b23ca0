#!/usr/bin/python3
# Expected to fail.
"""Beside a sale, an UPDATE ... RETURNING or a SELECT ... FOR UPDATE whose condition is false for its row locks that row all the same, until its
transaction ends. PostgreSQL locks nothing. So SKIP LOCKED misses a free row, NOWAIT fails, and the product's orders and restocks wait for a
client that was told "no rows". It takes no fault, only 16 earlier runs of the statement. Breaks T1 and C9.

Such a holder is a guest, and holdAsGuest (router/deferral/guest.go) locks its rows by key, ahead of the statement and without its condition.
After a miss, giveBack (hold.go) lets a guest keep them.

CONTROL=1 sends no crowd, so no table is hot.
"""
from typing import Any

from crowd import STOCK, heat
from rig import CONTROL, answer, cluster, connect, plain, verdict

TAKES = ["UPDATE stock SET qty = qty - %(n)s WHERE id = 1 AND qty >= %(n)s RETURNING id", "SELECT id FROM stock WHERE id = 1 AND qty >= %(n)s FOR UPDATE"]


def play(dsn: str, take: str, crowd: bool) -> list[Any]:
    with connect(dsn) as buyer, connect(dsn) as other:
        for n in range(20):
            if crowd and n % 19 == 0:
                heat(dsn)
            with buyer.transaction():
                buyer.execute(take, {"n": 1})
        other.execute("SET lock_timeout = '3s'")
        with buyer.transaction():
            return [answer(buyer, take, {"n": 5000}), answer(other, "SELECT id FROM stock WHERE id = 1 FOR UPDATE SKIP LOCKED"),
                    answer(other, "UPDATE stock SET qty = qty + 1 WHERE id = 1")]


with cluster("shared", nodes=1, routers=1) as c, plain() as reference:
    router = c.routers()[0]
    for dsn in (router, reference):
        connect(dsn).execute(STOCK)
    expected, got = [play(reference, take, False) for take in TAKES], [play(router, take, not CONTROL) for take in TAKES]
    verdict(got == expected, f"expected {expected}, got {got}")
