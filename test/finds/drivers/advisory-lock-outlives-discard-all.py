#!/usr/bin/python3
"""DISCARD ALL, which PgBouncer and Npgsql send between clients, is answered only once the session's advisory locks are gone.

CONTROL=1 unlocks them by name.
"""
import pathlib
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from rig import CONTROL, answer, cluster, connect, verdict

with cluster("shared", nodes=1, routers=1) as c:
    job, rival = (connect(c.routers()[0], prepare_threshold=None) for _ in range(2))
    got = []
    for key in range(5):
        answer(rival, "SELECT pg_try_advisory_xact_lock(-1)")
        job.execute(f"SELECT pg_advisory_lock({key});" + "".join(f"CREATE TEMP TABLE t{n} (k text PRIMARY KEY);" for n in range(60)))
        job.execute("SELECT pg_advisory_unlock_all(); DISCARD TEMP" if CONTROL else "DISCARD ALL")
        got += answer(rival, f"SELECT pg_try_advisory_xact_lock({key})")[0]
    verdict(all(got), f"expected the lock to be free each time, got {got}")
