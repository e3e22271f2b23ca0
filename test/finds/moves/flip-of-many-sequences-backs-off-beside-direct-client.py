#!/usr/bin/python3
# Judges time.
"""A hand-over of 400 sequences fits in its stall while a direct client has a transaction open, though a new file for each would not.
CONTROL=1 leaves that transaction out.
"""
import pathlib
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from rig import CONTROL, cluster, connect, verdict

with cluster("shared,s1", nodes=1, routers=1) as c:
    connect(c.routers()[0]).execute("".join(f"CREATE TABLE t_{n} (id serial);" for n in range(400)))
    c("group", "create", "g", "--owner", "g", "--tables", "t_*")
    c("move", "g", "--to", "s1")
    direct = connect(c.primary("shared")["dsn"])
    if not CONTROL:
        direct.execute("BEGIN; SELECT 1")
    done = c("flip", "g", "--force", check=False)
    verdict(done.returncode == 0 and "backed off at hand-over" not in done.stderr, f"the flip exited {done.returncode}: {' '.join((done.stdout + done.stderr[-300:]).split())}")
