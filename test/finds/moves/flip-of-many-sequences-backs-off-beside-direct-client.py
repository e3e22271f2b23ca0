#!/usr/bin/python3
"""A flip succeeds beside a direct client whose transaction has nothing to do with the group. Since 13e622e, with a few hundred sequences in
the group, the hand-over outlasts its limit. The flip backs off again and again, and stalls the writers each time.

Cause: cleave.close_sequences in 21_authority.sql runs ALTER SEQUENCE, with its event triggers and a new file, for each one inside the stall.
CONTROL=1 leaves the direct client's transaction out.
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
    verdict(done.returncode == 0 and "backed off" not in done.stderr, f"the flip exited {done.returncode}: {' '.join((done.stdout + done.stderr[-300:]).split())}")
