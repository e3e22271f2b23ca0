#!/usr/bin/python3
"""A `move` (or flip, or verify) that is waiting when the control members lose their data waits for ever, saying "waiting for a mover", although two run.

Promise: O2 (a command that cannot succeed says why and fails); moving.md says that the operator must then repeat `move`, which a waiting script never learns.
Cause: mover.Client.wait keeps its old copy of the job if the watch shows no record, and takes any running mover for a sign of life.
CONTROL=1 restarts the control members with their data."""
import shutil
import subprocess

from archive_kit import stop, until
from rig import CLEAVE, CONTROL, cluster, connect, verdict

with cluster("shared,s1", nodes=1, routers=1, all_control=True) as c:
    connect(c.routers()[0]).execute("CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t SELECT generate_series(1, 10000)")
    c("group", "create", "g", "--owner", "g", "--tables", "t")
    with subprocess.Popen([CLEAVE, "move", "g", "--to", "s1", "--rows-per-second", "1000"], env=c.env) as move:
        try:
            until(lambda: c.status()["groups"][0]["phase"] == "copying")
            members = [m["name"] for m in c.status()["control"]]
            stop(c, *members)
            for name in [] if CONTROL else members:
                shutil.rmtree(c.dir / "data" / name)
            c("dev", "up", "--dir", c.dir)
            ended = until(lambda: move.poll() is not None, 100, must=False)  # its own patience is a minute
        finally:
            move.kill()
    verdict(bool(ended), f"the command has ended: {bool(ended)}")
