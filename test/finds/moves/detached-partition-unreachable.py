#!/usr/bin/python3
"""A partition of a moved table stays in its group, and can be read, once it has been detached CONCURRENTLY.

CONTROL=1 leaves out CONCURRENTLY.
"""
import pathlib
import sys
import time

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from rig import CONTROL, answer, cluster, connect, verdict

with cluster("shared,s1", nodes=1, routers=1) as c:
    db = connect(c.routers()[0])
    db.execute("CREATE TABLE events (year int, what text) PARTITION BY LIST (year)")
    db.execute("CREATE TABLE events_2025 PARTITION OF events FOR VALUES IN (2025)")
    db.execute("INSERT INTO events VALUES (2025, 'sale')")
    c.split("g", "events", "s1")
    print("detach:", answer(db, "ALTER TABLE events DETACH PARTITION events_2025" + ("" if CONTROL else " CONCURRENTLY")))
    time.sleep(10)
    got = answer(connect(c.routers()[0]), "SELECT * FROM events_2025")
    db.execute("CREATE TABLE unrelated (id int)")
    print("after some other DDL:", answer(db, "SELECT * FROM events_2025"))
    verdict(got == [(2025, "sale")], f"ten seconds after the detach, expected [(2025, 'sale')], got {got}")
