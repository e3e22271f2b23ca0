#!/usr/bin/python3
# Judges time.
"""A checkout that reads after its updates is offered more than its rows can serve. Each order is placed or refused within 2 s, and restocks have their turn.

The control leaves out the read.
"""
import sys
import time
from concurrent.futures import ThreadPoolExecutor

sys.dont_write_bytecode = True
from sale import CONTROL, LIMIT, Load, checkout, cluster, connect, open_box_office, verdict

READ = "" if CONTROL else "SELECT sum(price) FROM shows WHERE id IN (:a, :b);"


def restock(dsn: str) -> float:
    with connect(dsn) as conn:
        start = time.time()
        for sql in ("BEGIN", "SELECT * FROM seats WHERE show IN (1, 2, 3) ORDER BY show FOR UPDATE", "UPDATE seats SET free = free + 5 WHERE show IN (1, 2, 3)", "COMMIT"):
            conn.execute(sql)
        return time.time() - start


with cluster("shared,s1,s2", nodes=1) as c:
    open_box_office(c)
    routers = c.routers()
    load = Load(routers, [(checkout(READ + "\n\\sleep 100 ms"), 1)], 400, 200, 10, apart=True)
    load.until(5)
    with ThreadPoolExecutor(10) as pool:
        slowest = max(pool.map(restock, routers[:1] * 10))
    got = load.result()
    verdict(max(slowest, got.slowest()) <= LIMIT and len(got.orders) - got.failed() >= 300 and not (got.unanswered or got.errors),
            f"the slowest restock took {slowest:.1f} s; {got}")
