#!/usr/bin/python3
"""A store that starts without its volume is not taken for the real one, so a commit that it decided stays whole."""
import time

from common import SHOP, lose_router_in_commit, stop, until
from rig import CONTROL, answer, cluster, connect, verdict

with cluster("shared,s1", nodes=1) as c:
    dsns = c.routers()
    connect(dsns[0]).execute(SHOP)
    c.split("g", "orders", "s1")
    stop(c, "coordinator-1", "coordinator-2")
    lose_router_in_commit(c, "s1")
    assert answer(connect(dsns[1]), "SELECT id FROM orders") == [(1,)]
    c.kill("s1-1")

    volume, unmounted = c.dir / "data" / "s1-1", c.dir / "unmounted"
    if not CONTROL:  # in the control the node stays down until its volume is there
        volume.rename(unmounted)
        c("dev", "start", "s1-1", "--dir", c.dir, check=False, timeout=90)
    c("dev", "start", "coordinator-1", "--dir", c.dir)
    time.sleep(5)
    if not CONTROL:
        stop(c, "s1-1")
        if volume.exists():
            volume.rename(c.dir / "under-the-mount")
        unmounted.rename(volume)
    c.start("s1-1")

    client = connect(dsns[1])
    orders = until(lambda: (got := answer(client, "SELECT id FROM orders")) != "ERROR 40001" and [got], 30, "s1 did not come back")[0]
    invoices = answer(client, "SELECT id FROM invoices")
    verdict(orders == invoices == [(1,)], f"orders {orders}, invoices {invoices}")
