#!/usr/bin/python3
"""A burst of orders that each lock one row is served in full after a split too, however long that takes. The control runs on one PostgreSQL."""
from sale import CONTROL, SCHEMA, Load, cluster, connect, plain, verdict

ORDER = "BEGIN;\nSELECT free FROM seats WHERE show = 1 FOR UPDATE;\n\\sleep 50 ms\nUPDATE seats SET free = free - 1 WHERE show = 1;\nCOMMIT;"

with cluster("shared,s1", nodes=1) as c, plain() as reference:
    dsn = reference if CONTROL else c.routers()[0]
    for each in {dsn, c.routers()[0]}:
        connect(each).execute(SCHEMA)
    c.split("seats", "seats", "s1")
    got = Load([dsn], [(ORDER, 1)], 0, 80, 3, mode="simple").result()
    verdict(not got.failed(), str(got))
