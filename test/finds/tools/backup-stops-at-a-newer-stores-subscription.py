#!/usr/bin/python3
"""The database runs PostgreSQL 15, and a group has moved to a store of 18, where a subscription fills its table. `cleave backup` exits 0. Its script
does not restore into the database's own version: it stops at CREATE SUBSCRIPTION, before the materialized views and event triggers. No fault is needed.
CONTROL=1 leaves the subscription out.

Breaks R11. Cause: backup.source.writeExtras passes on what pg_dump makes of a later store's subscription, with the options and defaults of that store's
version, such as streaming = parallel.
"""
import pathlib
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from ops import adopted, newer_bin, restore, server
from rig import CONTROL, PORT, answer, connect, verdict

with server(PORT + 190) as first, server(PORT + 191) as fresh, adopted(newer_bin()) as c:
    with connect(first) as direct:
        direct.execute("CREATE TABLE t (k int PRIMARY KEY); CREATE TABLE u AS SELECT 1 AS n; CREATE MATERIALIZED VIEW totals AS SELECT sum(n) FROM u")
    c.init(first)
    c.run()
    c.split("g", "t", "s1")
    if not CONTROL:
        c("psql", "s1", "--", "-c", f"CREATE SUBSCRIPTION s CONNECTION 'host=127.0.0.1 port={PORT + 192}' PUBLICATION p WITH (connect = false)")
    c("backup", c.dir / "backup.sql")
    restored = restore(fresh, c.dir / "backup.sql")
    got = answer(connect(fresh), "TABLE totals")
    verdict(restored.returncode == 0 and got == [(1,)], f"the restore exited {restored.returncode} ({restored.stderr.strip()}), and the view has {got}")
