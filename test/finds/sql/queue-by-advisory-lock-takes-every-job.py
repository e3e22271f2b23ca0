#!/usr/bin/python3
"""A worker takes one job by WHERE pg_try_advisory_lock(id) ORDER BY id LIMIT 1, and unlocks it when done. Once the table has moved, that
statement locks every job, so the other workers find an empty queue until the first disconnects. PostgreSQL walks the index, and locks one.

Promise: T1 and E1, though PostgreSQL's own answer here rests on its plan. Cause: an advisory lock makes the first store the home,
and the fetched rows have no order, so the filter runs on all of them before the sort. CONTROL=1 moves nothing.
"""
import pathlib
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from rig import CONTROL, answer, cluster, connect, plain, verdict

TAKE = "SELECT id FROM jobs WHERE NOT done AND pg_try_advisory_lock(id) ORDER BY id LIMIT 1"

with cluster("shared,s1", nodes=1, routers=1) as c, plain() as reference:
    for dsn in (c.routers()[0], reference):
        connect(dsn).execute("CREATE TABLE jobs (id int PRIMARY KEY, done bool); INSERT INTO jobs SELECT generate_series(1, 1000), false; ANALYZE jobs")
    if not CONTROL:
        c.split("g", "jobs", "s1")
    got, expected = ([answer(worker, TAKE) for worker in [connect(dsn) for _ in range(3)]] for dsn in (c.routers()[0], reference))
    verdict(got == expected, f"three workers should get {expected}, and got {got}")
