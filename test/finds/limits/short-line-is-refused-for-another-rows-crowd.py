#!/usr/bin/python3
"""After a split, twelve orders that each lock the same quiet row for 200 ms are served in 2.4 s. But while 60 clients run the same statement on ANOTHER row,
the last of the twelve get 40001, "a hot row is overloaded". The control leaves the sixty out. One PostgreSQL serves all twelve.

Breaks hot-rows.md, by which a holder is refused only "if more want the row than it can serve". It is the timer that fails a mix of locking checkouts with 128
clients: there a third of those refused did not want the hottest row.

Cause: markCrowds in internal/hot/queue/surplus.go counts waiters by statement over all rows, and trailsCrowd then refuses any of that statement after
crowdPatience, 1.3 s, however short its own row's line is.
"""
import threading
import time
from collections import Counter

import psycopg
from crowd import heat
from rig import CONTROL, cluster, connect, verdict

with cluster("shared,s1", nodes=1, routers=1) as c:
    dsn = c.routers()[0]
    connect(dsn).execute("CREATE TABLE stock (id int PRIMARY KEY, qty int NOT NULL); INSERT INTO stock SELECT n, 1000000 FROM generate_series(0, 2) n")
    c.split("g", "stock", "s1")
    over, quiet = threading.Event(), Counter()

    def order(conn: psycopg.Connection, row: int, thinks: float) -> str:
        try:
            with conn.transaction():
                conn.execute("SELECT qty FROM stock WHERE id = %s FOR UPDATE", [row])
                time.sleep(thinks)
                conn.execute("UPDATE stock SET qty = qty - 1 WHERE id = %s", [row])
        except psycopg.errors.SerializationFailure as error:
            return str(error).splitlines()[0]
        return "placed"

    def rush(conn: psycopg.Connection) -> None:
        while not over.is_set():
            order(conn, 1, 0.015)

    crowd = [threading.Thread(target=rush, args=(connect(dsn),)) for _ in range(0 if CONTROL else 60)]
    twelve = [threading.Thread(target=lambda conn: quiet.update([order(conn, 2, 0.2)]), args=(connect(dsn),)) for _ in range(12)]
    heat(dsn)
    for thread in crowd:
        thread.start()
    time.sleep(2)
    for thread in twelve:
        thread.start()
    for thread in twelve:
        thread.join()
    over.set()
    for thread in crowd:
        thread.join()
    verdict(quiet["placed"] == 12, f"expected 12 orders of the quiet row, got {dict(quiet)}")
