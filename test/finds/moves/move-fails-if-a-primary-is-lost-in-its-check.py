#!/usr/bin/python3
"""`cleave move` outlasts a failover that comes while it checks the group. CONTROL=1 leaves the primary alone."""
import concurrent.futures

from common import run, until
from rig import CONTROL, answer, cluster, connect, verdict

with cluster("shared,s1", routers=1) as c, concurrent.futures.ThreadPoolExecutor() as pool:
    connect(c.routers()[0]).execute("CREATE TABLE t (k int PRIMARY KEY)")
    c("group", "create", "g", "--owner", "g", "--tables", "t")
    primary = c.primary("shared")
    holder, watcher = connect(primary["dsn"]), connect(primary["dsn"])
    holder.execute("BEGIN; LOCK cleave.traffic")
    move = pool.submit(run, c, "move", "g", "--to", "s1")
    assert until(lambda: answer(watcher, "SELECT 1 FROM pg_locks WHERE relation = 'cleave.traffic'::regclass AND mode = 'AccessShareLock' AND NOT granted"), 60)
    holder.close() if CONTROL else c.crash(primary["name"])
    verdict(move.result(), "the move " + ("succeeded" if move.result() else "failed"))
