#!/usr/bin/python3
"""The database runs PostgreSQL 15, and a group has moved to a store of 18. There its team makes a role of its own for maintenance, as a member of pg_maintain.
`cleave backup` exits 0 with no warning. Its script does not restore into the database's own version: it stops at that role, before the materialized views, subscriptions
and event triggers, and while functions still have the paths that were lent to them. No fault is needed. CONTROL=1 leaves the membership out.

Breaks R11. Cause: backup.source.writeRoles passes on seed.RoleScript of a later store, in the middle of the script, where any error stops it.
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
    c("psql", "s1", "--", "-c", "CREATE ROLE upkeep LOGIN" + ("" if CONTROL else " IN ROLE pg_maintain"))
    print(c("backup", c.dir / "backup.sql").stderr, end="")
    restored = restore(fresh, c.dir / "backup.sql")
    got = answer(connect(fresh), "TABLE totals")
    verdict(got == [(1,)], f"the restore exited {restored.returncode} ({restored.stderr.strip()}), and the view has {got}")
