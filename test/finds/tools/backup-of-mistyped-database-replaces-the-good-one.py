#!/usr/bin/python3
# Expected to fail.
"""The backup job's copy of the cluster file names another database of the same server. `cleave backup` installs schema cleave
there, exits 0, and replaces the last good backup with one that has no table, although the file's other store has a group's rows
that this first store knows nothing of. Breaks R1 and R2.

Control: the name is right.
"""
import pathlib
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from ops import adopted, restore, server
from rig import CONTROL, PORT, answer, connect, verdict

with server(PORT + 190) as first, server(PORT + 191) as fresh, adopted() as c:
    with connect(first) as direct:
        direct.execute("CREATE TABLE t (k int PRIMARY KEY); INSERT INTO t VALUES (1)")
    c.init(first)
    c.run()
    c.split("g", "t", "s1")
    script, copy = c.dir / "backup.sql", c.dir / "copy.yaml"
    c("backup", script)
    copy.write_text(c.file.read_text().replace(f"{PORT + 190}/app", f"{PORT + 190}/{'app' if CONTROL else 'postgres'}"))
    second = c("backup", script, "--config", copy, check=False)
    restore(fresh, script)
    got = answer(connect(fresh), "TABLE t")
    installed = answer(connect(first.replace("/app", "/postgres")), "SELECT to_regnamespace('cleave') IS NOT NULL")
    verdict(got == [(1,)] and installed == [(False,)],
            f"backup exited {second.returncode}: {second.stdout.strip()} The file restores t as {got}; schema cleave in the other database: {installed}")
