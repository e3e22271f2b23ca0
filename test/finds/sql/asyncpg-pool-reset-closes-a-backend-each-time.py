#!/usr/bin/python3
"""The query with which asyncpg's pool resets a connection at every release makes the router close a connection to the first store. So each
request of such an application costs a new backend and a SCRAM login there, and runs some ten times slower.

Promise: docs/sessions.md, a pinned connection "goes back once it holds nothing of the session". Cause: pg_advisory_unlock_all() also releases
the router's own lock, so cleave.holdings says that the connection is not clean, and ReviewPins closes it. CONTROL=1 leaves that call out.
"""
import pathlib
import sys
import time

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from rig import CONTROL, answer, cluster, connect, verdict

RESET = ("" if CONTROL else "SELECT pg_advisory_unlock_all();\n") + "CLOSE ALL;\nUNLISTEN *;\nRESET ALL;"
REQUESTS = 200

with cluster("shared,s1", nodes=1, routers=1) as c:
    conn, store = connect(c.routers()[0]), connect(c.primary("shared")["dsn"])
    conn.execute("CREATE TABLE t (id int PRIMARY KEY)")

    def sessions():
        time.sleep(1.5)
        return answer(store, "SELECT sessions FROM pg_stat_database WHERE datname = current_database()")[0][0]

    before, began = sessions(), time.monotonic()
    for _ in range(REQUESTS):
        conn.execute("SELECT * FROM t WHERE id = 1")
        conn.execute(RESET, prepare=False)
    took, opened = time.monotonic() - began, sessions() - before
    verdict(opened < REQUESTS / 4, f"{REQUESTS} requests of one client took {took:.1f} s, and opened {opened} connections to the store")
