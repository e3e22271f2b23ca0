#!/usr/bin/python3
# Expected to fail.
"""LOCK takes no snapshot, so PostgreSQL lets SET TRANSACTION ISOLATION LEVEL follow it. Once the table has moved, that gets 25001, "must be called before
any query". There is no fault. Breaks T1.
Cause, from reading: at READ COMMITTED the router sends queries of its own along with the LOCK, so the store has a snapshot when setTransaction in
internal/router/front/txn.go passes the mode on. CONTROL=1 sets the level first."""
import pathlib
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from compare import differs
from rig import CONTROL, cluster, connect, plain, verdict

STEPS = ["BEGIN", "LOCK orders IN SHARE MODE", "SET TRANSACTION ISOLATION LEVEL REPEATABLE READ", "SELECT count(*) FROM orders", "COMMIT"]
if CONTROL:
    STEPS[1:3] = STEPS[2], STEPS[1]

with cluster("shared,s1", nodes=1, routers=1) as c, plain() as reference:
    router = c.routers()[0]
    for dsn in (router, reference):
        connect(dsn).execute("CREATE TABLE orders (id int PRIMARY KEY)")
    c.split("g", "orders", "s1")
    verdict(not differs("the report", router, reference, STEPS), "the report is to run as on one PostgreSQL")
