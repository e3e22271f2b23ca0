#!/usr/bin/python3
"""An empty simple query in place of Sync commits the pipeline before it, or reports it open, as that PostgreSQL does. CONTROL=1 leaves the empty query out.
"""
import pathlib
import sys
import time

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from rig import CONTROL, answer, cluster, connect, plain, verdict
from wire import Client, query, run


def outcome(dsn: str) -> tuple[list[str], object]:
    client = Client(dsn)
    client.ask(query("CREATE TABLE t (k int)"))
    replies = client.ask(run("INSERT INTO t VALUES ($1)", 1) + query("SELECT 1" if CONTROL else "-- ping"))
    client.end()
    time.sleep(1)
    return replies, answer(connect(dsn), "SELECT * FROM t")


with cluster("shared,s1", nodes=1, routers=1) as c, plain() as reference:
    got, expected = outcome(c.routers()[0]), outcome(reference)
    verdict(got == expected, f"expected {expected}, got {got}")
