#!/usr/bin/python3
"""The new version is installed, and a router restarts with it before the movers have, as after a crash. It upgrades the stores. Five seconds later
the older mover undoes the move whose first copy is under way, and throws that copy away, however many hours it has had. CONTROL=1 restarts the movers first.

Breaks U2 and U6: "Moves go on, and are verified again". Cause: rolling.shutOutMovers refuses an older mover by a check constraint. That mover takes
23514 for an error that trying again cannot cure (replicate.Streak, and mover.leg.reportFaults).
"""
import subprocess
import time

from upgrade_kit import OLD, names, restart_as_new, until, use

from rig import CONTROL, cluster, connect, verdict


def group():
    return c.status()["groups"][0]


use(OLD)
with cluster("shared,s1", nodes=1) as c:
    connect(c.routers()[0]).execute("CREATE TABLE t AS SELECT generate_series(1, 1000000) id; ALTER TABLE t ADD PRIMARY KEY (id)")
    c("group", "create", "g", "--owner", "g", "--tables", "t")
    move = subprocess.Popen([OLD, "move", "g", "--to", "s1"], env=c.env, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    try:
        while c("throttle", "g", 1000, check=False).returncode:
            assert move.poll() is None
        assert until(lambda: group()["phase"] == "copying", 60)
    finally:
        move.kill()
    movers = names(c, "movers")
    restart_as_new(c, *(movers if CONTROL else []), "router-2")
    time.sleep(12)
    restart_as_new(c, *movers)
    until(lambda: group()["phase"] == "copying", 10)
    g = group()
    verdict(g["phase"] == "copying", f"expected the copy to go on, got phase {g['phase']}: {g.get('detail')}")
