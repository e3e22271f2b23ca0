#!/usr/bin/python3
"""A backup of a database that cleave has never used fails, and changes neither that database nor the last backup."""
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
