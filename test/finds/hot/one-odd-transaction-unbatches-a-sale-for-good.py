#!/usr/bin/python3
# Expected to fail.
# Judges time.
"""A checkout updates its hot row, and then inserts its order with RETURNING id. It is batched, as docs/hot-rows.md says. Then one transaction,
once, sends the same INSERT ahead of its update, as another code path of an ORM does. From then on every such checkout through that router
is a holder, for as long as the router runs. So the sale is a lock convoy again, also after the odd traffic has gone and the row has cooled.
No fault, and no move. Breaks H2 and B9.

Habit.Precedes (hot/habit.go) only ever adds tables, and habits outlast catalogs. readyForTicket (router/deferral/ticket.go) and
mayUpdateAfter (branch.go) then refuse the statement a ticket, whatever its later transactions do.

CONTROL=1 leaves the odd transaction out.
"""
import re
import time
import urllib.request
from concurrent.futures import ThreadPoolExecutor

import psycopg
from crowd import SELL, STOCK, heat
from rig import CONTROL, Cluster, cluster, connect, verdict

SCHEMA = STOCK + "UPDATE stock SET qty = 100000000; CREATE TABLE orders (id serial PRIMARY KEY)"
ORDER = "INSERT INTO orders DEFAULT VALUES RETURNING id"
CLIENTS, SPELL, PATIENCE = 12, 4, 40


def holders(c: Cluster) -> int:
    page = urllib.request.urlopen(f"http://{c.status()['routers'][0]['http']}/metrics").read().decode()
    return sum(int(float(n)) for n in re.findall(r"^cleave_hot_slow_total.* (\S+)$", page, re.M))


def shop(dsn: str) -> int:
    placed, end = 0, time.monotonic() + SPELL
    with connect(dsn) as conn:
        while time.monotonic() < end:
            try:
                with conn.transaction():
                    conn.execute(SELL)
                    conn.execute(ORDER)
                    time.sleep(0.02)  # the application's own work
                placed += 1
            except psycopg.errors.SerializationFailure:
                pass
    return placed


def sale(c: Cluster) -> tuple[int, int]:
    """Runs until a spell's orders are mostly batched. Returns the last spell's orders, and its holders."""
    deadline = time.monotonic() + PATIENCE
    while True:
        before = holders(c)
        with ThreadPoolExecutor(CLIENTS) as pool:
            placed = sum(pool.map(shop, c.routers() * CLIENTS))
        held = holders(c) - before
        if held < placed / 2 or time.monotonic() > deadline:
            return placed, held


with cluster("shared", nodes=1, routers=1) as c:
    router = c.routers()[0]
    connect(router).execute(SCHEMA)
    heat(router)
    usual, held = sale(c)
    assert held < usual / 2, "the sale was never batched"
    if not CONTROL:
        with connect(router) as conn, conn.transaction():
            conn.execute(ORDER)
            conn.execute(SELL)
    time.sleep(12)  # the row cools
    placed, held = sale(c)
    verdict(held < placed / 2, f"expected batched orders again within {PATIENCE} s ({usual} in {SPELL} s before), got {placed} in {SPELL} s, with {held} holders")
