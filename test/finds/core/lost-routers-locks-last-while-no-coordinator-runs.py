#!/usr/bin/python3
"""The locks of a router that hangs are freed although no coordinator runs. CONTROL=1 leaves the coordinators running.
"""
# Expected to fail.
import pathlib
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from common import stop
from rig import CONTROL, answer, cluster, connect, verdict

with cluster("shared", nodes=1) as c:
    one, two = (connect(dsn) for dsn in c.routers())
    one.execute("CREATE TABLE a (n int); INSERT INTO a VALUES (0)")
    if not CONTROL:
        stop(c, "coordinator-1", "coordinator-2")
    one.execute("BEGIN; UPDATE a SET n = 1")
    c.pause("router-1")
    two.execute("SET statement_timeout = '4s'")
    got = answer(two, "UPDATE a SET n = 2")
    verdict(got == "UPDATE 1", f"expected UPDATE 1, got {got}")
