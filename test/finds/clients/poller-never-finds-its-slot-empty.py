#!/usr/bin/python3
"""A job reads a test_decoding slot through a router until a read returns nothing, while the application is idle. On one PostgreSQL the second read does.
Here none does, so the job never ends. There is no fault. Breaks T1.
Cause: keepSlots in internal/router/exec/outside.go commits a write after each statement on a slot, and the next read returns that write.
CONTROL=1 sends the same reads straight to the store."""
import pathlib
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from feedkit import logical
from rig import CONTROL, connect, verdict

READS = 300

with logical("shared") as c:
    job = connect(c.primary("shared")["dsn"] if CONTROL else c.routers()[0])
    job.execute("CREATE TABLE events (n int)")
    job.execute("SELECT pg_create_logical_replication_slot('job', 'test_decoding')")
    job.execute("INSERT INTO events VALUES (1)")
    for read in range(1, READS + 1):
        rows = job.execute("SELECT data FROM pg_logical_slot_get_binary_changes('job', NULL, NULL, 'skip-empty-xacts', '1')").fetchall()
        if not rows:
            verdict(True, f"read {read} was empty")
    verdict(False, f"expected an empty read, but all {READS} had rows, the last {[data[:60] for data, in rows]}")
