#!/usr/bin/python3
"""Deleting a copy of a dev cluster's directory leaves the original's data alone."""
import pathlib
import shutil
import subprocess
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from rig import CONTROL, answer, cluster, connect, verdict

with cluster("shared,s1", nodes=1, routers=1) as c:
    router = c.routers()[0]
    with connect(router) as conn:
        conn.execute("CREATE TABLE t (k int PRIMARY KEY); INSERT INTO t VALUES (1)")
    c("dev", "down", "--dir", c.dir)
    copy = c.dir.with_name("copy")
    subprocess.run(["cp", "-a", c.dir, copy], check=True)
    if CONTROL:
        shutil.rmtree(copy)
    else:
        down = c("dev", "down", "--dir", copy, "--delete", check=False)
        print("dev down --delete of the copy: exit", down.returncode, down.stdout.strip(), down.stderr.strip())
    print("the original has data:", (c.dir / "data").exists())
    up = c("dev", "up", "--dir", c.dir, check=False)
    print("dev up of the original: exit", up.returncode, up.stderr.strip()[:300])
    got = answer(connect(router), "SELECT * FROM t") if up.returncode == 0 else None
    verdict(got == [(1,)], f"expected [(1,)], got {got}")
