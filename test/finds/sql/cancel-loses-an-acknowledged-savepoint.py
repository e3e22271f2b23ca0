#!/usr/bin/python3
"""SAVEPOINT s is acknowledged, the next statement is cancelled, and ROLLBACK TO s now and then gets 3B001, 'savepoint "cleave_500" does not exist'.
The transaction's earlier work is then gone. On PostgreSQL an acknowledged savepoint outlasts any cancel.

Promise: T1 and E7. Cause: the router only owes the stores a SAVEPOINT, and sends it with their next statement. A cancel that reaches
the store ahead of it fails that store's whole transaction. It is a race, which 500 savepoints widen. CONTROL=1 uses that store between the savepoint and the cancel.
"""
import collections
import pathlib
import random
import sys
import threading
import time

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
import psycopg
from rig import CONTROL, cluster, connect, verdict

outcomes = collections.Counter()


def client(dsn, end):
    conn = connect(dsn, prepare_threshold=None)
    conn.execute("TABLE b")
    while time.monotonic() < end:
        conn.execute("BEGIN; INSERT INTO a VALUES (1)" + "; SAVEPOINT s" * 500 + ("; TABLE b" if CONTROL else ""))
        cancel = threading.Timer(random.random() * 0.01, conn.cancel)
        cancel.start()
        try:
            conn.execute("SELECT pg_sleep(0.2) FROM b")
        except psycopg.errors.QueryCanceled:
            try:
                conn.execute("ROLLBACK TO s")
                outcomes["right"] += 1
            except psycopg.Error as error:
                outcomes[error.sqlstate] += 1
        cancel.join()
        conn.execute("ROLLBACK")


with cluster("shared,s1", nodes=1, routers=1) as c:
    dsn = c.routers()[0]
    connect(dsn).execute("CREATE TABLE a (id int); CREATE TABLE b AS SELECT 1 AS id")
    c.split("g", "b", "s1")
    clients = [threading.Thread(target=client, args=(dsn, time.monotonic() + 25)) for _ in range(8)]
    for thread in clients:
        thread.start()
    for thread in clients:
        thread.join()
    verdict(set(outcomes) == {"right"}, f"ROLLBACK TO after a cancel gave {dict(outcomes)}")
