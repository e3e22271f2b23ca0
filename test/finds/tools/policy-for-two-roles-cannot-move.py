#!/usr/bin/python3
"""A table whose policy names two roles can move."""
import pathlib
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from rig import CONTROL, cluster, connect, verdict

with cluster("shared,s1", nodes=1, routers=1) as c:
    connect(c.routers()[0]).execute(f"""CREATE ROLE staff; CREATE ROLE web; CREATE TABLE t (k int PRIMARY KEY);
        CREATE POLICY p ON t TO {'staff, web' if CONTROL else 'web, staff'} USING (k > 0)""")
    c("group", "create", "g", "--owner", "g", "--tables", "t")
    done = [c(*command.split(), check=False) for command in ("check g --to s1", "move g --to s1", "reconcile")]
    print(done[1].stderr)
    verdict(not any(d.returncode for d in done), f"check, move and reconcile exited {[d.returncode for d in done]}")
