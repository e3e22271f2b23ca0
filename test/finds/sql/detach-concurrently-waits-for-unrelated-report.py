#!/usr/bin/python3
"""DETACH PARTITION CONCURRENTLY waits only for those who use the partitioned table, and not for a report on another.

The control has no report open.
"""
import pathlib
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from rig import CONTROL, answer, cluster, connect, plain, verdict

SCHEMA = """CREATE TABLE sales (id int PRIMARY KEY);
CREATE TABLE events (k int) PARTITION BY RANGE (k); CREATE TABLE events_1 PARTITION OF events FOR VALUES FROM (0) TO (10)"""


def play(dsn: str) -> object:
    with connect(dsn) as report, connect(dsn) as admin:
        if not CONTROL:
            report.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT * FROM sales")
        admin.execute("SET statement_timeout = '8s'")
        return answer(admin, "ALTER TABLE events DETACH PARTITION events_1 CONCURRENTLY")


with cluster("shared,s1", nodes=1, routers=1) as c, plain() as reference:
    for dsn in (c.routers()[0], reference):
        connect(dsn).execute(SCHEMA)
    c.split("g", "sales", "s1")
    got, expected = play(c.routers()[0]), play(reference)
    verdict(got == expected, f"expected {expected}, got {got}")
