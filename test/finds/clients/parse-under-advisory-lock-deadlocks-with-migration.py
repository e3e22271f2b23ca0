#!/usr/bin/python3
"""A session that holds an advisory lock can prepare a statement on a table that its transaction has read, while a migration waits
for that table.

CONTROL=1 leaves the trigger out.
"""
import pathlib
import sys
import time
from concurrent.futures import ThreadPoolExecutor

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from rig import CONTROL, answer, cluster, connect, plain, verdict


def play(dsn: str) -> list[object]:
    with connect(dsn) as worker, connect(dsn) as admin, ThreadPoolExecutor(1) as pool:
        if not CONTROL:
            worker.execute("SELECT pg_advisory_lock(1)")
        worker.execute("BEGIN; SELECT * FROM jobs")
        migration = pool.submit(answer, admin, "ALTER TABLE jobs ADD note text")
        time.sleep(1.5)
        worker.prepare_threshold = 0
        with worker.pipeline():  # Parse and Bind go together, as from JDBC and node-postgres
            read = answer(worker, "SELECT id FROM jobs")
        worker.prepare_threshold = None
        answer(worker, "COMMIT")
        return [read, migration.result()]


with cluster("shared,s1", nodes=1, routers=1) as c, plain() as reference:
    for dsn in (c.routers()[0], reference):
        connect(dsn).execute("CREATE TABLE jobs (id int PRIMARY KEY); INSERT INTO jobs VALUES (1)")
    c.split("g", "jobs", "s1")
    got, expected = play(c.routers()[0]), play(reference)
    verdict(got == expected, f"expected {expected}, got {got}")
