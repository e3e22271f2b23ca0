#!/usr/bin/python3
"""`cleave group apply --move` can be repeated after it was interrupted, before its flip or after it."""
import pathlib
import subprocess
import sys
import time

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from rig import CLEAVE, answer, cluster, connect, verdict

with cluster(nodes=1, routers=1) as c:
    app = connect(c.routers()[0])
    app.execute("CREATE TABLE a AS SELECT 1 k; CREATE TABLE b AS SELECT 2 k; CREATE TABLE u (k int)")
    c.split("g", "u", "s1")
    file = c.dir / "groups.yaml"
    for table, tables, flipped in ("a", "u, a", False), ("b", "u, a, b", True):
        file.write_text(f"version: 1\ngroups:\n  - {{name: g, owner: g, tables: [{tables}]}}\n")
        movers = [m["name"] for m in c.status()["movers"]]
        for mover in movers:
            c.kill(mover)
        command = subprocess.Popen([CLEAVE, "group", "apply", file, "--move"], env=c.env)
        while not (trip := [g["name"] for g in c.status()["groups"] if g["name"] != "g" and g["phase"] == "preparing"]):
            assert command.poll() is None
            time.sleep(0.1)
        command.kill()
        for mover in movers:
            c.start(mover)
        c("move", trip[0], "--to", "s1")
        if flipped:
            c("flip", trip[0])
        done = c("group", "apply", file, "--move", check=False)
        if done.returncode:
            verdict(False, f"the repeat for {table} exited {done.returncode}: {done.stderr.strip()[-200:]}")
    groups = [(g["name"], g["store"], len(g["tables"])) for g in c.status()["groups"]]
    rows = answer(app, "TABLE a UNION ALL TABLE b ORDER BY 1")
    verdict(groups == [("g", "s1", 3)] and rows == [(1,), (2,)], f"the groups are {groups}, and the rows {rows}")
