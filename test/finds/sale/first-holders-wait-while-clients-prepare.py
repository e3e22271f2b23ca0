#!/usr/bin/python3
# Judges time.
"""At the cold start of a sale whose checkout locks its rows, each order is placed, although its clients share two threads and its rows are far behind.

The control gives each client a thread.
"""
from sale import CONTROL, Load, checkout, cluster, open_box_office, verdict

READ = "SELECT (SELECT sum(price) FROM shows WHERE id IN (:a, :b));\n\\sleep 100 ms"

with cluster("shared,s1,s2", nodes=1) as c:
    open_box_office(c)
    got = Load(c.routers(), [(checkout(READ), 1)], 400, 200, 5, apart=CONTROL).result(grace=150)
    verdict(len(got.orders) >= 100 and not (got.failed() or got.unanswered or got.errors), str(got))
