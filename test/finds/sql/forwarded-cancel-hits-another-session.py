#!/usr/bin/python3
"""A direct pg_cancel_backend of a session that is ending a join cancels the statement of ANOTHER session, which nobody has signalled.

Promise: T1, and sessions.md (a cancel reaches its session). Caused by the fix e8474eae.
Cause: cleave_forward finds the sleeper's pid in pg_lock_status and signals it a moment later. By then hearingForwarded has given that
connection back to the pool, and another client has it. CONTROL=1 sends no cancel.
"""
import multiprocessing
import random
import time

import psycopg
from pair import pair
from rig import CONTROL, connect, verdict

SCHEMA = "CREATE TABLE customers (id int PRIMARY KEY); CREATE TABLE a_orders (id int PRIMARY KEY); INSERT INTO customers VALUES (1); INSERT INTO a_orders VALUES (1)"
pids, strays = multiprocessing.Array("i", 4), multiprocessing.Value("i", 0)


def work(dsn: str, i: int, end: float) -> None:
    conn, target = connect(dsn, prepare_threshold=None), i < len(pids)
    if target:
        pids[i] = conn.execute("SELECT pg_backend_pid()").fetchall()[0][0]
    while time.time() < end and not strays.value and not conn.closed:
        try:
            conn.execute("SELECT count(*) FROM customers JOIN a_orders USING (id)" if target else "SELECT pg_sleep(0.004) FROM customers")
        except psycopg.Error as error:
            if not target and error.sqlstate == "57014":
                strays.value += 1


with pair(SCHEMA, s2="") as p:
    end, sent = time.time() + 40, 0
    workers = [multiprocessing.Process(target=work, args=(p.dsns[0], i, end), daemon=True) for i in range(8)]
    for worker in workers:
        worker.start()
    direct = connect(p.cluster.primary("shared")["dsn"])
    while time.time() < end and not strays.value:
        time.sleep(0.002)
        if all(pids) and not CONTROL:
            direct.execute("SELECT pg_cancel_backend(%s::int)", [random.choice(pids[:])])
            sent += 1
    verdict(not strays.value, f"after {sent} cancels, {strays.value} statements of sessions that nobody signalled got 57014")
