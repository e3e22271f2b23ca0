#!/usr/bin/python3
# Expected to fail, by a race.
"""A flip ends although every hop has a round trip of 50 ms. CONTROL=1 makes that 5 ms."""
import sys

sys.dont_write_bytecode = True
from common import judge_wait
from rig import CONTROL, cluster, connect

with cluster("shared,s1", nodes=1, routers=1) as c:
    connect(c.routers()[0]).execute("CREATE TABLE t (k int PRIMARY KEY)")
    c("group", "create", "g", "--owner", "g", "--tables", "t")
    c("move", "g", "--to", "s1")
    c("dev", "down", "--dir", c.dir)
    c("dev", "up", "--dir", c.dir, "--round-trip", "1ms")
    c("dev", "up", "--dir", c.dir, "--round-trip", "5ms" if CONTROL else "50ms", check=False)
    judge_wait(c, 40, "flip", "g")
