#!/usr/bin/python3
# Expected to fail.
# Judges time.
"""An ordinary migration stops a moving table's readers and writers for as long as the relay needs for that table's last bulk UPDATE, if the table has no key.
The migration holds the owner's lock while it waits in the follower for the relay, which does not give way. No fault is needed.
Breaks V24, B3, and copying.md ("The mover gives way to DDL within 100 ms").

Cause: batch.apply (move/replicate/batch.go) runs a keyless table's tally in the lead transaction by a plain exec, and not under session.yielding.
CONTROL=1 lets the follower catch up before the migration.
"""
import pathlib
import sys
import threading
import time

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent))
from movekit import until
from rig import CONTROL, answer, cluster, connect, verdict

ROWS, LIMIT = 300_000, 3

with cluster("shared,s1", nodes=1, routers=1) as c:
    db, app, follower = connect(c.routers()[0]), connect(c.routers()[0]), connect(c.primary("s1")["dsn"])
    db.execute("CREATE TABLE events (id int, at timestamptz DEFAULT now(), visitor text DEFAULT gen_random_uuid(), source text)")
    db.execute(f"INSERT INTO events (id) SELECT generate_series(1, {ROWS})")
    db.execute("CREATE EXTENSION pg_trgm; CREATE INDEX ON events USING gin (visitor gin_trgm_ops); CREATE INDEX ON events (visitor)")
    c("group", "create", "g", "--owner", "g", "--tables", "events")
    c("move", "g", "--to", "s1")
    stop, waits = threading.Event(), []

    def write() -> None:
        while not stop.wait(0.05):
            began = time.monotonic()
            answer(app, f"INSERT INTO events (id) VALUES ({-len(waits)})")
            waits.append(time.monotonic() - began)

    writer = threading.Thread(target=write)
    db.execute("UPDATE events SET source = 'web'")
    if CONTROL:
        c("verify", "g")
    writer.start()
    until(lambda: CONTROL or answer(follower, "SELECT 1 FROM pg_locks WHERE relation = 'events'::regclass AND mode = 'RowExclusiveLock'"), 60)
    began = time.monotonic()
    done = answer(db, "ALTER TABLE events ALTER source SET DEFAULT 'web'")
    took = time.monotonic() - began
    stop.set()
    writer.join()
    verdict(max(waits) < LIMIT, f"expected no insert to wait {LIMIT} s for a change of default, got {max(waits):.1f} s ({done} after {took:.1f} s)")
