#!/usr/bin/python3
# Expected to fail.
"""The adopted database runs PostgreSQL 15, and cleave's machines have 17 or later. `cleave backup` succeeds, but its script
does not restore into the version that it came from: it stops before the first table. Breaks R7, R9 and U11.

It takes CLEAVE_NEWER_PG_BIN. Control: cleave's machines have the database's version.
"""
import pathlib
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from ops import adopted, newer_bin, restore, server
from rig import CONTROL, PG_BIN, PORT, answer, connect, verdict

with server(PORT + 190) as first, server(PORT + 191) as fresh, adopted(PG_BIN if CONTROL else newer_bin()) as c:
    with connect(first) as direct:
        direct.execute("CREATE TABLE t (k int PRIMARY KEY); INSERT INTO t VALUES (1)")
    c.init(first)
    c.run()
    c.split("g", "t", "s1")
    c("backup", c.dir / "backup.sql")
    restored = restore(fresh, c.dir / "backup.sql")
    got = answer(connect(fresh), "TABLE t")
    verdict(restored.returncode == 0 and got == [(1,)], f"the restore exited {restored.returncode} ({restored.stderr.strip()}), and t has {got}")
