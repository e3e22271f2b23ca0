#!/usr/bin/python3
# Expected to fail.
"""A backup that a newer pg_dump has made restores into the database's own version, also if a table has made an inherited column NOT NULL.

pg_dump 18 writes that as the table constraint `NOT NULL k`, which no earlier server reads. The backup says nothing of it, and its restore
stops before the first row. CONTROL=1 gives the heir a unique index in place of its primary key.
"""
import pathlib
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from ops import adopted, newer_bin, restore, server
from rig import CONTROL, PORT, answer, connect, verdict

with server(PORT + 190) as first, server(PORT + 191) as fresh, adopted(newer_bin()) as c:
    with connect(first) as direct:
        direct.execute(f"""CREATE TABLE t (k int PRIMARY KEY); INSERT INTO t VALUES (1); CREATE TABLE events (k int);
            CREATE TABLE events_2027 ({"UNIQUE" if CONTROL else "PRIMARY KEY"} (k)) INHERITS (events); INSERT INTO events_2027 VALUES (2)""")
    c.init(first)
    c.run(180)
    c.split("g", "t", "s1")
    c("backup", c.dir / "backup.sql")
    restored = restore(fresh, c.dir / "backup.sql")
    got = answer(connect(fresh), "TABLE t UNION ALL TABLE events ORDER BY 1")
    verdict(restored.returncode == 0 and got == [(1,), (2,)], f"the restore exited {restored.returncode} ({restored.stderr.strip()}), and the tables have {got}")
