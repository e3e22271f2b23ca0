#!/usr/bin/python3
"""Clients send lone statements, INSERT INTO b SELECT ... FROM a, and the primary of a's store is killed. They get 40001 ("has lost its primary or its
standbys, and perhaps a row that the transaction has read"). Nothing is applied, but the router ought to run a lone statement again.

Promise: docs/transactions.md and guarantees.md (a router runs a lone statement again after a failover).
Cause: since 447579b6 Tx.KeepReads fails the commit, which comes after the statement's own retries.
CONTROL=1 kills a standby."""
import collections
import pathlib
import sys
import threading
import time

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
import psycopg
from rig import CONTROL, cluster, connect, verdict

with cluster("shared,s1", nodes=3, routers=1) as c:
    dsn = c.routers()[0]
    connect(dsn).execute("CREATE TABLE a (id int PRIMARY KEY); INSERT INTO a VALUES (1); CREATE TABLE b (id serial PRIMARY KEY, n int)")
    c.split("g", "b", "s1")
    errors, stop = collections.Counter(), threading.Event()

    def write():
        conn = connect(dsn)
        while not stop.wait(0.005):
            try:
                conn.execute("INSERT INTO b (n) SELECT id FROM a")
            except psycopg.Error as error:
                errors[f"{error.sqlstate} {str(error)[:70]}"] += 1

    writers = [threading.Thread(target=write, daemon=True) for _ in range(8)]
    for writer in writers:
        writer.start()
    time.sleep(2)
    c.kill(next(n["name"] for n in c.nodes("shared") if (n["role"] == "primary") != CONTROL))
    time.sleep(4)
    stop.set()
    for writer in writers:
        writer.join()
    verdict(not errors, f"the clients' errors: {dict(errors)}")
