#!/usr/bin/python3
# Judges time.
"""A sale goes on while a migration of its table waits for a follower to catch up, as it does when a mover is lost."""
import time

from crowd import SELL, STOCK, Client, deferred, heat
from rig import cluster, connect, verdict

with cluster(nodes=1, routers=1) as c:
    router = c.routers()[0]
    shopper = connect(router)
    shopper.execute(STOCK)
    c("group", "create", "g", "--owner", "g", "--tables", "stock")
    c("move", "g", "--to", "s1")
    for mover in c.status()["movers"]:
        c("dev", "stop", mover["name"], "--dir", c.dir)
    heat(router)
    assert deferred(c), "nothing was deferred"
    migration, times = Client(router)("ALTER TABLE stock ADD note text", 0), [time.monotonic()]
    while times[-1] - times[0] < 2.5:
        shopper.execute(SELL.replace("id = 1", "id = 0"))
        times.append(time.monotonic())
    assert not migration.done(), "the migration did not wait"
    longest = max(end - start for start, end in zip(times, times[1:]))
    verdict(longest < 1.2 and migration.result() == "ALTER TABLE", f"the longest order took {longest:.2f} s")
