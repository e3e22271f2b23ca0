#!/usr/bin/python3
# Expected to fail.
"""While a table is being copied into the first store, `pg_dump --schema-only` through a router succeeds and leaves out its primary key and every index.
From 32 MB psql's \\d and pg_tables.hasindexes show none either. That is so for a move back, and for a table that is read again after a flip. No fault is needed. Breaks T1.

Cause: routers answer catalog queries from the first store, where cleave.suspend_indexes (store/catalogedit/schema/42_indexes.sql) has cleared indisready, and
session.vacuumBehind (move/replicate/vacuum.go) has cleared relhasindex. Only cleave's own dumps look at cleave.suspended. CONTROL=1 lets the copy end first.
"""
import pathlib
import re
import subprocess
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent))
from movekit import begin, group, until
from rig import CONTROL, PG_BIN, cluster, connect, verdict

with cluster("shared,s1", nodes=1, routers=1) as c:
    dsn = c.routers()[0]

    def indexes() -> list[str] | None:
        dump = subprocess.run([f"{PG_BIN}/pg_dump", "--schema-only", "--table=users", dsn], capture_output=True, text=True)
        return None if dump.returncode else sorted(re.findall(r"(?:ADD CONSTRAINT|CREATE INDEX) (\w+)", dump.stdout))

    connect(dsn).execute("""CREATE TABLE users (id int PRIMARY KEY, email text UNIQUE, team int); CREATE INDEX ON users (team);
        INSERT INTO users SELECT n, n, n FROM generate_series(1, 50000) n""")
    expected = indexes()
    c.split("g", "users", "s1")
    move = begin(c, "move", "g", "--to", "shared", "--rows-per-second", 0 if CONTROL else 300)
    assert move.wait(120) == 0 if CONTROL else until(lambda: group(c)["phase"] == "copying" and group(c)["rows_copied"], 60)
    got = indexes()
    move.kill()
    verdict(got in (expected, None), f"expected a dump with {expected}, or an error; got one with {got}")
