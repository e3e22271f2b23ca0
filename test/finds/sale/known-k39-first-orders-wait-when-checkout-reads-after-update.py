#!/usr/bin/python3
# Judges time.
"""At the cold start of a small sale whose checkout reads a price after its updates, orders wait for many seconds. K39.

The checkout then spends 0.1 s on its payment. The control leaves out the read.
"""
import sys
import time

sys.dont_write_bytecode = True
from sale import CONTROL, LIMIT, Load, checkout, cluster, metric, open_box_office, verdict

READ = "" if CONTROL else "SELECT sum(price) FROM shows WHERE id IN (:a, :b);"

with cluster("shared,s1,s2", nodes=1) as c:
    open_box_office(c)
    slowest = []
    for start in range(2):
        time.sleep(11 * start)  # the table cools
        got = Load(c.routers(), [(checkout(READ + "\n\\sleep 100 ms"), 1)], 400, 200, 20).result()
        print(f"400 orders/s: expected none over 2 s, got {got}\n  {got.timeline(1)}", flush=True)
        slowest.append(float("inf") if got.unanswered or got.errors else round(got.slowest(), 1))
    print(dict(metric(c, "cleave_hot_slow_total")))
    verdict(max(slowest) <= LIMIT, f"the slowest orders of two cold starts took {slowest} s")
