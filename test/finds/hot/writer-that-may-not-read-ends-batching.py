#!/usr/bin/python3
"""A user who may insert into a table, and not read it, cannot end its batching by asking for xmin."""
from crowd import STOCK, answer, cluster, connect, deferred, heat, verdict

with cluster("shared", nodes=1, routers=1) as c:
    router = c.routers()[0]
    connect(router).execute(STOCK + "CREATE ROLE loader LOGIN PASSWORD 'loader'; GRANT INSERT, SELECT (id) ON stock TO loader")
    told = answer(connect(router, user="loader", password="loader"), "SELECT xmin FROM stock")
    heat(router)
    verdict(told == "ERROR 42501" and deferred(c) > 0, f"it got {told}, and {deferred(c)} statements were deferred afterwards")
