#!/usr/bin/python3
# Judges time.
"""In a warm sale whose checkout reads a price after its updates, a restock that locks three hot rows waits for seconds, and the sale with it.

Of ten such restocks most wait until the sale is over. The control's checkout leaves out the read.
"""
import sys
import time
from concurrent.futures import ThreadPoolExecutor

sys.dont_write_bytecode = True
from sale import CONTROL, LIMIT, Load, checkout, cluster, connect, open_box_office, verdict

READ = "" if CONTROL else "SELECT sum(price) FROM shows WHERE id IN (:a, :b);"
RESTOCK = ["BEGIN", "SELECT * FROM seats WHERE show IN (1, 2, 3) ORDER BY show FOR UPDATE", "UPDATE seats SET free = free + 5 WHERE show IN (1, 2, 3)", "COMMIT"]


def restock(dsn: str) -> list[float]:
    """Each statement's time."""
    times = []
    with connect(dsn) as conn:
        for sql in RESTOCK:
            start = time.time()
            conn.execute(sql)
            times.append(round(time.time() - start, 2))
    return times


with cluster("shared,s1,s2", nodes=1) as c:
    open_box_office(c)
    routers = c.routers()
    Load(routers, [(checkout("\\sleep 100 ms"), 1)], 300, 200, 3).result()  # so that there is no cold start
    load = Load(routers, [(checkout(READ + "\n\\sleep 100 ms"), 1)], 300, 200, 30)
    single = []
    for second in (4, 9):
        load.until(second)
        single.append(restock(routers[0]))
        print(f"one restock at {second} s: its statements took {single[-1]} s", flush=True)
    load.until(14)
    with ThreadPoolExecutor(10) as pool:
        crowd = list(pool.map(restock, routers[:1] * 10))
    print(f"ten at once, 16 s before the sale ends: {sorted(round(sum(times), 1) for times in crowd)} s")
    got = load.result()
    print(f"300 orders/s: expected none over 2 s, got {got}\n  {got.timeline(1)}")
    slowest = max(map(sum, single + crowd))
    verdict(max(slowest, got.slowest()) <= LIMIT and not got.unanswered, f"the slowest restock took {slowest:.1f} s, and the slowest order {got.slowest():.1f} s")
