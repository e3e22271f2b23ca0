#!/usr/bin/python3
# Expected to fail.
"""`cleave pause` does not stop the relay while that works off a backlog. Its workers go on deleting every changed row from the follower, however many millions, while
the status says that the move is paused. It then stops before it reads them again. No fault is needed. Breaks V21.

Cause: Stream.holds (move/replicate/backfill.go) exempts every backlog from a pause, whether or not a drain waits for it.
The mover is held at a crash point after the first slice. CONTROL=1 pauses before the backlog has begun.
"""
import os
import pathlib
import signal
import sys
import tempfile
import time

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent))
from movekit import group, until
from rig import CONTROL, answer, cluster, connect, verdict

ROWS = 400_000

with tempfile.TemporaryDirectory() as points:
    os.environ["CLEAVE_CRASHPOINTS"] = points
    with cluster("shared,s1", nodes=1, routers=1) as c:
        db, follower = connect(c.routers()[0]), connect(c.primary("s1")["dsn"])
        follower.execute("SET cleave.relay = on")

        def pause() -> None:
            c("pause", "g")
            assert until(lambda: group(c)["paused"], 60)
            time.sleep(3)

        def rows() -> int:
            return follower.execute("SELECT count(*) FROM t").fetchone()[0]

        db.execute(f"CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t SELECT generate_series(1, {ROWS}), 0")
        c("group", "create", "g", "--owner", "g", "--tables", "t")
        c("move", "g", "--to", "s1")
        pause()
        db.execute("UPDATE t SET n = 1")
        if not CONTROL:  # a batch that a lock has held up for a second becomes a backlog
            pathlib.Path(points, "backlog.slice").write_text("wait")
            db.execute("BEGIN; LOCK t")
            c("resume", "g")
            assert until(lambda: answer(follower, "SELECT 1 FROM cleave.loads"), 60)
            db.execute("COMMIT")
            assert until(lambda: list(pathlib.Path(points).glob("backlog.slice.*")), 60)
            pause()
        before = rows()
        for held in pathlib.Path(points).glob("backlog.slice.*"):
            os.kill(int(held.suffix[1:]), signal.SIGCONT)
        until(lambda: rows() == 0, 20, 0.5)
        after = rows()
        verdict(after == before, f"expected the follower of a paused move to keep its {before} rows, got {after}; status: {group(c)['detail']!r}")
