#!/usr/bin/python3
"""A flip does not fence a table whose index is about to be built concurrently, which would be refused at its end and left invalid.
The build first waits for a lock. If the fence goes up meanwhile, the movers are paused to hold that moment. CONTROL=1 leaves the flip out.
"""
import pathlib
import signal
import sys
from concurrent.futures import ThreadPoolExecutor

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent))
from common import until
from rig import CONTROL, answer, cluster, connect, send, verdict

with cluster("shared,s1", nodes=1, routers=1) as c, connect(c.routers()[0]) as db, ThreadPoolExecutor() as background:
    db.execute("CREATE TABLE t (k int NOT NULL); INSERT INTO t VALUES (1)")
    c("group", "create", "g", "--owner", "g", "--tables", "t")
    c("move", "g", "--to", "s1")
    movers = c.pids("mover-1") + c.pids("mover-2")
    with connect(c.primary("shared")["dsn"]) as store:
        store.execute("BEGIN; LOCK t IN SHARE UPDATE EXCLUSIVE MODE")
        build = background.submit(answer, db, "CREATE UNIQUE INDEX CONCURRENTLY t_k ON t (k)")
        assert until(lambda: store.execute("SELECT FROM pg_locks WHERE relation = 't'::regclass AND NOT granted").rowcount, 30)
        flip = background.submit(c, "verify" if CONTROL else "flip", "g", check=False)
        state = "SELECT cleave.epoch(1) < 0, attempt FROM cleave.authority"
        attempts = set()
        until(lambda: (now := store.execute(state).fetchone())[0] or attempts.add(now[1]) or len(attempts) > 2 or flip.done(), 60, 0.001)
        c.paused = movers
        send(movers, signal.SIGSTOP)
        store.execute("COMMIT")
    until(build.done, 1)  # it may be waiting for a paused mover's snapshot
    c.resume()
    built, flipped = build.result(), flip.result()
    valid = answer(db, "SELECT indisvalid FROM pg_index WHERE indrelid = 't'::regclass")
    verdict(built == "CREATE INDEX" and valid == [(True,)] and flipped.returncode == 0, f"the build got {built}; valid: {valid}; the flip said {flipped.stderr[-200:]}")
