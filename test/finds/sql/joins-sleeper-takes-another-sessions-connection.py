#!/usr/bin/python3
# Judges time.
"""A role has CONNECTION LIMIT 10 and ten sessions. While five that have called pg_backend_pid() run a long join, a plain read
by any of the others gets no connection: it waits for those joins, or fails.

Promise: sessions.md "CONNECTION LIMIT counts sessions".
Cause: each join's sleeper was a second connection of the client's role, and did not give way. CONTROL=1 leaves the call out.
"""
import threading
import time

from pair import pair
from rig import CONTROL, answer, connect, verdict

SCHEMA = """
CREATE TABLE customers (id int PRIMARY KEY); CREATE TABLE a_orders (id int PRIMARY KEY); INSERT INTO customers VALUES (1); INSERT INTO a_orders VALUES (1);
CREATE ROLE web LOGIN PASSWORD 'web' CONNECTION LIMIT 10; GRANT SELECT ON customers, a_orders TO web;
"""
with pair(SCHEMA, s2="") as p:
    pool = [connect(p.dsns[0], user="web", password="web") for _ in range(10)]
    reports = [threading.Thread(target=answer, args=(conn, "SELECT count(*), pg_sleep(13) FROM customers JOIN a_orders USING (id)")) for conn in pool[:5]]
    for conn, report in zip(pool, reports):
        conn.execute("SELECT 1" if CONTROL else "SELECT pg_backend_pid()")
        report.start()
    time.sleep(1)
    began = time.time()
    got = answer(pool[7], "SELECT count(*) FROM customers")
    took = time.time() - began
    for report in reports:
        report.join()
    verdict(got == [(1,)] and took < 2, f"a plain read gave {got} after {took:.1f} s")
