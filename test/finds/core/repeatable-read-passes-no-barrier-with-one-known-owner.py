#!/usr/bin/python3
"""REPEATABLE READ passes the barrier even if its router knows of only one owner, so it does not miss half of a commit that was seen.
"""
from common import SHOP, lose_router_in_commit, stop
from rig import CONTROL, answer, cluster, connect, verdict

with cluster("shared,s1", nodes=1) as c:
    dsns = c.routers()
    connect(dsns[0]).execute(SHOP)
    c.split("g", "orders", "s1")
    stop(c, "coordinator-1", "coordinator-2")  # or s1 would have to be lost within half a second of its commit
    lose_router_in_commit(c, "s1")
    assert answer(connect(dsns[1]), "SELECT id FROM orders") == [(1,)]
    c.kill("s1-1")
    c.start("coordinator-1")
    c.start("router-1")

    client = connect(dsns[1] if CONTROL else dsns[0])  # in the control the router has run since before the outage
    client.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
    got = answer(client, "SELECT count(*) FROM invoices")
    verdict(got in ([(1,)], "ERROR 40001"), f"expected the invoice or 40001, got {got}")
