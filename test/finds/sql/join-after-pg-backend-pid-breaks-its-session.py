#!/usr/bin/python3
"""Sessions that have run SELECT pg_backend_pid() run plain joins across stores, each its own transaction, with no fault and no write.
Within some dozens of joins a session gets 25P02 outside any transaction, 57P01 or 40001 "invalid message format", and is cut off.

Promise: T1, E1, E10 and Q1. Cause: a data race on the session's pinned connection to the first store. txn.ShareMoment sends to each store in
a goroutine of its own, without across.listener.use. Once another store's goroutine reaches holdIn, the listener sends cleave.await_signal()
on that connection while the first store's goroutine is still using it. CONTROL=1 does not ask for the process id.
"""
import collections
import os
import pathlib
import sys
import threading
import time

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
import psycopg
from rig import CONTROL, cluster, connect, verdict

JOIN = "SELECT count(*) FROM customers c JOIN orders o ON o.customer = c.id"
outcomes = collections.Counter()


def client(dsn, end):
    while time.monotonic() < end:
        try:
            with connect(dsn) as conn:
                conn.execute("SELECT 1" if CONTROL else "SELECT pg_backend_pid()")
                while time.monotonic() < end:
                    rows = conn.execute(JOIN).fetchall()
                    outcomes["right" if rows == [(3000,)] else f"rows {rows}"] += 1
        except psycopg.Error as error:
            outcomes[f"{error.sqlstate} {str(error).splitlines()[0][-70:]}"] += 1
            time.sleep(0.1)


with cluster("shared,s1", nodes=1, routers=1) as c:
    dsn = c.routers()[0]
    connect(dsn).execute("""CREATE TABLE customers (id int PRIMARY KEY); CREATE TABLE orders (id int PRIMARY KEY, customer int);
        INSERT INTO customers SELECT generate_series(1, 3000); INSERT INTO orders SELECT id, id FROM customers; ANALYZE""")
    c.split("g", "orders", "s1")
    end = time.monotonic() + int(os.environ.get("SECONDS_OF_LOAD", 20))
    clients = [threading.Thread(target=client, args=(dsn, end), daemon=True) for _ in range(6)]
    for thread in clients:
        thread.start()
    for thread in clients:
        thread.join(max(0, end + 15 - time.monotonic()))
        outcomes.update(["hung"] * thread.is_alive())
    log = (c.dir / "logs" / "router-1.log").read_text()
    if "panic" in log:
        print(log[log.index("panic"):][:1500])
    verdict(set(outcomes) == {"right"}, str(dict(outcomes)))
