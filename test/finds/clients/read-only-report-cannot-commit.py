#!/usr/bin/python3
# Expected to fail.
"""A report runs READ ONLY, locks a moved table against writers, and fills a temporary table from it. Its COMMIT gets 25006, "cannot execute INSERT in a read-only transaction",
although PostgreSQL allows all of that. So does one that takes an exclusive lock and notifies. No page lists that. There is no fault. Breaks T1 and Q6's list of refusals.
Cause: commitAcross in internal/router/exec/commit.go has the store that cannot prepare insert the decision, although the other store only holds a lock.
CONTROL=1 leaves READ ONLY out."""
import pathlib
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from compare import differs
from rig import CONTROL, cluster, connect, plain, verdict

STEPS = ["CREATE TEMP TABLE report (n int)", "BEGIN" if CONTROL else "BEGIN READ ONLY", "LOCK orders IN SHARE MODE", "INSERT INTO report SELECT count(*) FROM orders", "COMMIT"]

with cluster("shared,s1", nodes=1, routers=1) as c, plain() as reference:
    router = c.routers()[0]
    for dsn in (router, reference):
        connect(dsn).execute("CREATE TABLE orders (id int PRIMARY KEY)")
    c.split("g", "orders", "s1")
    verdict(not differs("the report", router, reference, STEPS), "the report is to commit as on one PostgreSQL")
