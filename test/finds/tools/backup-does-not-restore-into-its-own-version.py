#!/usr/bin/python3
"""A backup that a newer pg_dump has made restores into the database's own version."""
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
