#!/usr/bin/python3
"""A transaction that changed a price before any order had read that table waits, at its commit, for the open orders that have."""
from concurrent.futures import wait

from crowd import SELL, STOCK, Client, heat
from rig import answer, cluster, connect, verdict

with cluster("shared", nodes=1, routers=1) as c:
    router = c.routers()[0]
    order, editor = connect(router), Client(router)
    order.execute(STOCK + "CREATE TABLE prices (id int PRIMARY KEY, cents int); INSERT INTO prices VALUES (1, 5)")
    for sql in ("BEGIN", "UPDATE prices SET cents = 6"):
        editor(sql).result()
    heat(router)
    read = [answer(order, sql) for sql in ("BEGIN", SELL, "SELECT cents FROM prices WHERE id = 1")][-1]
    commit = editor("COMMIT", 0)
    overtook = bool(wait([commit], 0.15).done)
    placed = answer(order, "COMMIT")
    verdict(read == [(5,)] and not overtook and placed == commit.result(), f"read {read}; the change overtook the order: {overtook}; its COMMIT gave {placed}")
