#!/usr/bin/python3
# Expected to fail.
"""An operator gives the application's role a new password, while its pool stays open. Its sessions go on working, until a row turns hot. Then each
checkout gets 40001 at COMMIT, on every retry, until some client logs in with the new password. PostgreSQL commits them. docs/sessions.md says
that such a session gets 28P01, on which a pool can log in again; 40001 tells it to keep its session and retry. Breaks B3, and that line.

A batch logs in with the keys of its first member's session (connect in hot/batch/run.go). diagnose and member.blame take the failed login for a
statement's error, and refusalOf (router/deferral/deferred.go) makes 40001 of that. Rehearsals go on, on the router's open connections.

CONTROL=1 leaves the password as it is.
"""
import time
from concurrent.futures import ThreadPoolExecutor

import psycopg
from crowd import SELL, STOCK, heat
from psycopg.conninfo import make_conninfo
from rig import CONTROL, cluster, connect, verdict

CLIENTS, PATIENCE = 6, 15


def checkout(conn: psycopg.Connection) -> str:
    """Retries for as long as it is told to, and returns the last outcome."""
    deadline = time.monotonic() + PATIENCE
    while True:
        try:
            with conn.transaction():
                conn.execute(SELL)
                time.sleep(0.03)
            return "COMMIT"
        except psycopg.Error as error:
            if error.sqlstate != "40001" or time.monotonic() > deadline:
                return str(error.sqlstate)
        time.sleep(0.05)


with cluster("shared", nodes=1, routers=1) as c, ThreadPoolExecutor(CLIENTS) as threads:
    router = c.routers()[0]
    connect(router).execute(STOCK + "CREATE ROLE shop LOGIN PASSWORD 'old'; GRANT ALL ON stock TO shop")
    pool = [connect(make_conninfo(router, user="shop", password="old")) for _ in range(CLIENTS)]
    list(threads.map(lambda conn: conn.execute("BEGIN; SELECT pg_sleep(0.3) FROM stock; COMMIT"), pool))
    if not CONTROL:
        connect(router).execute("ALTER ROLE shop PASSWORD 'new'")
    heat(router)
    got = list(threads.map(checkout, pool))
    verdict("40001" not in got, f"expected each checkout to commit or to get 28P01 within {PATIENCE} s of retries, got {got}")
