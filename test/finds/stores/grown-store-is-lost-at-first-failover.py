#!/usr/bin/python3
"""Routers that began before a store was grown to three nodes find its next primary."""
import time

from helpers import grown, restart, whole
from rig import CONTROL, answer, cluster, connect, verdict

with cluster("shared,s1", nodes=1) as c:
    dsn = c.routers()[0]
    connect(dsn).execute("CREATE TABLE t (k int PRIMARY KEY)")
    c.split("g", "t", "s1")
    with grown(c, "s1"):
        if CONTROL:
            restart(c, [m["name"] for kind in ("routers", "coordinators", "movers") for m in c.status()[kind]])
        print("after the growth, status --check exits with", c("status", "--check", check=False).returncode)
        c.kill("s1-1")
        time.sleep(3)
        c.start("s1-1")
        whole(c)
        print("status --check-members passes, and the primary is", c.primary("s1")["name"])
        time.sleep(10)
        got = answer(connect(dsn), "INSERT INTO t VALUES (1)")
    verdict(got == "INSERT 0 1", f"expected a write to succeed after the failover; got {got}")
