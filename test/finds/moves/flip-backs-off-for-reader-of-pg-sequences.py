#!/usr/bin/python3
"""A flip succeeds while a direct client has a transaction open, and a router's has read pg_sequences and stays open. The latter is not failed.
CONTROL=1 leaves the direct client's transaction out.
"""
import pathlib
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from rig import CONTROL, answer, cluster, connect, verdict

with cluster("shared,s1", nodes=1, routers=1) as c:
    report, direct = connect(c.routers()[0]), connect(c.primary("shared")["dsn"])
    report.execute("CREATE TABLE t (id serial); INSERT INTO t DEFAULT VALUES")
    c("group", "create", "g", "--owner", "g", "--tables", "t")
    c("move", "g", "--to", "s1")
    if not CONTROL:
        direct.execute("BEGIN; SELECT 1")
    report.execute("BEGIN; TABLE pg_sequences")
    done = c("flip", "g", "--force", check=False)
    verdict(done.returncode == 0 and answer(report, "COMMIT") == "COMMIT", f"the flip said: {(done.stdout + done.stderr[-300:]).strip()}")
