#!/usr/bin/python3
"""FINALIZE completes a DETACH PARTITION ... CONCURRENTLY that has timed out on a moved table.

CONTROL=1 leaves the move out.
"""
import pathlib
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from rig import CONTROL, answer, cluster, connect, verdict

with cluster("shared,s1", nodes=1, routers=1) as c:
    db, report = connect(c.routers()[0]), connect(c.routers()[0])
    db.execute("CREATE TABLE events (year int) PARTITION BY LIST (year)")
    db.execute("CREATE TABLE events_2025 PARTITION OF events FOR VALUES IN (2025); INSERT INTO events VALUES (2025)")
    if not CONTROL:
        c.split("g", "events", "s1")
    report.execute("BEGIN")
    report.execute("SELECT count(*) FROM events")
    db.execute("SET statement_timeout = '3s'")
    first = answer(db, "ALTER TABLE events DETACH PARTITION events_2025 CONCURRENTLY")
    db.execute("RESET statement_timeout")
    report.execute("COMMIT")
    if first == "ERROR 0A000":
        verdict(True, "the statement was refused")
    got = [answer(db, sql) for sql in ("ALTER TABLE events DETACH PARTITION events_2025 FINALIZE",
                                       "ALTER TABLE events ATTACH PARTITION events_2025 FOR VALUES IN (2025)", "SELECT * FROM events")]
    expected = ["ALTER TABLE", "ALTER TABLE", [(2025,)]]
    verdict(got == expected, f"FINALIZE, ATTACH and SELECT: expected {expected}, got {got}")
