#!/usr/bin/python3
# Expected to fail.
"""A group can never flip or be reversed again, if a staging table of over 64 MB is refilled and then dropped while the relay is still on that batch. That takes
only a batch of over 5 s, and no fault. The status says that a table is being copied again, for good, also after the movers restart. Breaks B6, V14 and V24.

Cause: batch.reload (move/replicate/batch.go) puts cleave.restart_load at the batch's end, and never opens the table. The DROP has by then found no load to forget.
Unlike cleave.begin_backlog, that function does not check that the table is still captured, and nothing removes a load that has no table.
The batch is held at a crash point here. CONTROL=1 lets it end before the DROP.
"""
import os
import pathlib
import signal
import subprocess
import sys
import tempfile

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent))
from movekit import group, until
from rig import CONTROL, answer, cluster, connect, verdict

with tempfile.TemporaryDirectory() as points:
    os.environ["CLEAVE_CRASHPOINTS"] = points
    with cluster("shared,s1", nodes=1, routers=1) as c:
        db, follower = connect(c.routers()[0]), connect(c.primary("shared")["dsn"])
        db.execute("CREATE TABLE products (id int PRIMARY KEY); CREATE TABLE staging (id int PRIMARY KEY, line text)")
        c.split("g", "products,staging", "s1", finish=False)
        pathlib.Path(points, "relay.applied").write_text("wait")
        db.execute("""TRUNCATE staging; INSERT INTO staging SELECT n, repeat('x', 900) FROM generate_series(1, 80000) n;
            INSERT INTO products SELECT id FROM staging WHERE id <= 50""")
        assert until(lambda: list(pathlib.Path(points).glob("relay.applied.*")), 60)
        mover = int(next(pathlib.Path(points).glob("relay.applied.*")).suffix[1:])
        if CONTROL:
            os.kill(mover, signal.SIGCONT)
            assert until(lambda: answer(follower, "SELECT 1 FROM cleave.loads"), 60, 0.01)
        print(answer(db, "DROP TABLE staging"))
        os.kill(mover, signal.SIGCONT)
        until(lambda: answer(follower, "SELECT 1 FROM cleave.loads"), 3)
        for name in [m["name"] for m in c.status()["movers"]]:
            c.crash(name)
        try:
            done = c("reverse", "g", check=False, timeout=45)
        except subprocess.TimeoutExpired:
            now = group(c)
            verdict(False, f"expected a group of 50 rows to be reversed, got no end after 45 s; phase {now['phase']}, {now['detail']!r}")
        verdict(done.returncode == 0, f"expected a reversal, got status {done.returncode}: {(done.stdout + done.stderr).splitlines()[-1]}")
