#!/usr/bin/python3
"""A flip waits only for those who use its group, and names them. Since 13e622e it backs off at the hand-over with a bare lock timeout, again and
again until it gives up, while some direct client has any transaction open and a router's transaction has once read pg_sequences.
Each try stalls the group's writers.

Cause: cleave.close_sequences in 21_authority.sql runs ALTER SEQUENCE, which needs a lock that pg_sequence_last_value conflicts with.
CONTROL=1 leaves the direct client's transaction out.
"""
import pathlib
import sys
import threading

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from rig import CONTROL, cluster, connect, verdict

with cluster("shared,s1", nodes=1, routers=1) as c:
    report, direct = connect(c.routers()[0]), connect(c.primary("shared")["dsn"])
    report.execute("CREATE TABLE t (id serial); INSERT INTO t DEFAULT VALUES")
    c("group", "create", "g", "--owner", "g", "--tables", "t")
    c("move", "g", "--to", "s1")
    if not CONTROL:
        direct.execute("BEGIN; SELECT 1")
    report.execute("BEGIN; TABLE pg_sequences")
    ending = threading.Timer(8, report.execute, ["COMMIT"])
    ending.start()
    done = c("flip", "g", "--force", check=False)
    ending.cancel()
    verdict(done.returncode == 0 and "backed off" not in done.stderr + done.stdout, f"the flip said: {(done.stdout + done.stderr[-300:]).strip()}")
