#!/usr/bin/python3
"""A router that has not used a store admits DDL once a group's move there has been finished."""
import pathlib
import sys
import time

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from rig import CONTROL, answer, cluster, connect, verdict

with cluster("shared,s1", nodes=1) as c:
    dsns = c.routers()
    connect(dsns[0]).execute("CREATE TABLE t (k int PRIMARY KEY)")
    c.split("g", "t", "s1", finish=False)
    c("dev", "stop", "router-2", "--dir", c.dir)  # as good as a minute in which it does not use s1
    c.start("router-2")
    time.sleep(1)
    c("finish", "g", "--yes")
    migrator = connect(dsns[1])
    if CONTROL:  # the router has used the table since
        migrator.execute("SELECT FROM t")
    for _ in range(5):
        time.sleep(1)
        if (got := answer(migrator, "ALTER TABLE t ADD made timestamptz DEFAULT now()")) == "ALTER TABLE":
            break
    verdict(got == "ALTER TABLE", f"up to 5 s after finish: {got}")
