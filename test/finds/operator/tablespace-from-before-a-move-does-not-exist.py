#!/usr/bin/python3
# Expected to fail.
"""The database has a tablespace, still empty, for the old partitions of a table that stays in the first store. Another group passes `check`, and moves. From then on the job that
makes or moves those partitions gets 42704, "tablespace does not exist", although the catalog lists it and a router cannot make it again. DROP TABLESPACE gets the same
error, and drops it all the same. No fault is needed. CONTROL=1 leaves the move out.

Breaks T1, T2, T4 and M1. Cause: seeding leaves tablespaces out, but router/ddl/ddl.go, broadcast, sends a TABLESPACE clause to every seeded store as it is. For the
drop, steps.go, runOnEach, passes a later store's refusal on as a plain error after the first store has committed.
"""
import os
import shutil
import tempfile

from archivekit import say
from rig import CONTROL, answer, cluster, connect, verdict

with tempfile.TemporaryDirectory() as cold, tempfile.TemporaryDirectory() as spare, cluster(nodes=1, routers=1) as c:
    app = connect(c.routers()[0])
    for name, folder in ("cold", cold), ("spare", spare):
        if os.geteuid() == 0:
            shutil.chown(folder, "postgres")
        app.execute(f"CREATE TABLESPACE {name} LOCATION '{folder}'")
    app.execute("""CREATE TABLE orders (id int PRIMARY KEY); CREATE TABLE events (month int) PARTITION BY LIST (month);
        CREATE TABLE events_2 PARTITION OF events FOR VALUES IN (2)""")
    c("group", "create", "orders", "--owner", "orders", "--tables", "orders")
    if not CONTROL:
        if c("check", "orders", "--to", "s1", check=False).returncode:
            verdict(True, "check blocks the move")
        c("move", "orders", "--to", "s1")
    job = [answer(app, sql) for sql in ("CREATE TABLE events_3 PARTITION OF events FOR VALUES IN (3) TABLESPACE cold", "ALTER TABLE events_2 SET TABLESPACE cold")]
    drop = answer(app, "DROP TABLESPACE spare")
    left = answer(app, "SELECT spcname FROM pg_tablespace WHERE oid >= 16384 ORDER BY 1")
    say(job, drop, left)
    verdict("ERROR 42704" not in job and drop.startswith("ERROR") == (("spare",) in left),
            f"expected the job to work, and a failed drop to drop nothing; got {job}, and {drop} with the tablespaces {left} left")
