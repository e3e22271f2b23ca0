#!/usr/bin/python3
# Expected to fail.
"""A reversal comes at once, even just after a migration that has rewritten a table. CONTROL=1 leaves the migration out."""
import sys

sys.dont_write_bytecode = True
from common import judge_wait
from rig import CONTROL, cluster, connect

with cluster("shared,s1", nodes=1, routers=1) as c:
    db = connect(c.routers()[0])
    db.execute("CREATE TABLE t (k int PRIMARY KEY, n int); INSERT INTO t SELECT k, 0 FROM generate_series(1, 50000) k")
    c.split("g", "t", "s1", finish=False)
    c("throttle", "g", "100")  # which stands for a large table
    if not CONTROL:
        db.execute("ALTER TABLE t ALTER n TYPE bigint")
    judge_wait(c, 15, "reverse", "g")
