#!/usr/bin/python3
# Judges time.
"""Columns are added to the tables of a sale, and no order fails or waits for long. The control adds none."""
import sys

sys.dont_write_bytecode = True
from sale import CONTROL, LIMIT, Load, checkout, cluster, connect, open_box_office, verdict

with cluster("shared,s1,s2", nodes=1) as c:
    open_box_office(c)
    routers = c.routers()
    load = Load(routers, [(checkout("\\sleep 20 ms"), 1)], 300, 60, 10)
    for second, table in enumerate(("seats", "bookings", "payments") * 2, 3):
        load.until(second)
        if not CONTROL:
            connect(routers[second % 2]).execute(f"ALTER TABLE {table} ADD extra_{second} int DEFAULT 1")
    got = load.result()
    verdict(not (got.failed() or got.errors or got.unanswered) and got.slowest() <= LIMIT, f"{got}; refused: {dict(load.refusals)}")
