#!/usr/bin/python3
# Expected to fail.
# Judges time.
"""If all of a table's rows changed while it was being copied, its next bulk UPDATE stops the relay for minutes, and with it any flip. The time grows with the
square of the rows. No fault is needed. Breaks B6, B7 and V24 (a backlog drains).

Cause: session.finishTable (move/replicate/backfill.go) analyzes the follower's table after it has deleted the stale rows and before it reads them again, so the statistics
say that it has none. table.update (inplace.go) forces a nested loop but not its order, and the planner then scans the temporary table for each row of the real one.
Autovacuum's statistics of a queue that was empty do the same. CONTROL=1 changes no row during the copy.
"""
import pathlib
import subprocess
import sys
import time

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent))
from movekit import begin, group, until
from rig import CONTROL, cluster, connect, verdict

ROWS, LIMIT = 150_000, 45

with cluster("shared,s1", nodes=1, routers=1) as c:
    db = connect(c.routers()[0])
    db.execute("CREATE TABLE accounts (id int PRIMARY KEY, balance int) WITH (autovacuum_enabled = off)")  # it would come within a minute, and cannot help a piece that runs
    db.execute(f"INSERT INTO accounts SELECT generate_series(1, {ROWS}), 0; ANALYZE accounts")
    c("group", "create", "g", "--owner", "g", "--tables", "accounts")
    move = begin(c, "move", "g", "--to", "s1", "--rows-per-second", 1000)
    assert until(lambda: group(c)["rows_copied"], 60)
    if not CONTROL:
        db.execute("UPDATE accounts SET balance = balance + 1")
    c("throttle", "g", 0)
    assert move.wait(100) == 0
    db.execute("UPDATE accounts SET balance = balance + 1")
    time.sleep(1)
    began = time.monotonic()
    try:
        flip = c("flip", "g", check=False, timeout=LIMIT)
    except subprocess.TimeoutExpired as late:
        verdict(False, f"expected a flip within {LIMIT} s of {ROWS} changed rows, got {(late.stderr or b'').decode().splitlines()[-1:]}")
    verdict(flip.returncode == 0, f"expected a flip, got status {flip.returncode} after {time.monotonic() - began:.1f} s")
