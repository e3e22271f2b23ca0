#!/usr/bin/python3
# Expected to fail.
"""The database and cleave's machines have one version of PostgreSQL, and a group has moved to an external store of a newer one. Once that store has
a publication, every `cleave backup` fails until pg_bin names a pg_dump as new as that store. CONTROL=1 leaves the publication out.

Breaks R11. Cause: backup.source.writeExtras runs pg_dump on a later store too, if that has a publication or a large object.
"""
import pathlib
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from ops import adopted, newer_bin, server
from rig import CONTROL, PORT, connect, verdict

with server(PORT + 190) as first, server(PORT + 191, newer_bin()) as newer, adopted() as c:
    connect(first).execute("CREATE TABLE t (k int PRIMARY KEY); INSERT INTO t VALUES (1)")
    c.init(first, external={"outside": newer})
    c.run(180)
    c.split("g", "t", "outside")
    if not CONTROL:
        connect(newer).execute("CREATE PUBLICATION feed FOR TABLE t")
    backup = c("backup", c.dir / "backup.sql", check=False)
    verdict(backup.returncode == 0, f"the backup exited {backup.returncode}: {backup.stderr.strip()}")
