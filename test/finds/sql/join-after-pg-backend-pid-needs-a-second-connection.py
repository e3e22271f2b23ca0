#!/usr/bin/python3
"""An application's pool is as large as its role's CONNECTION LIMIT, and each session has called pg_backend_pid(). Every join
that reads the first store then fails with 40001 "too many connections for role", on every try, though all other sessions are idle.

Promise: sessions.md "CONNECTION LIMIT counts sessions", and such a call "costs each session a connection". Caused by the fix e8474eae; 04ecc954 is right.
Cause: hearingForwarded opens a second connection as the client's role, and fails the statement without it. CONTROL=1 leaves the call out.
"""
from pair import pair
from rig import CONTROL, answer, connect

SCHEMA = """
CREATE TABLE customers (id int PRIMARY KEY); CREATE TABLE a_orders (id int PRIMARY KEY); INSERT INTO customers VALUES (1); INSERT INTO a_orders VALUES (1);
CREATE ROLE web LOGIN PASSWORD 'web' CONNECTION LIMIT 10; GRANT SELECT ON customers, a_orders TO web;
"""
with pair(SCHEMA, s2="") as p:
    results = []
    for dsn in p.dsns:
        pool = [connect(dsn, user="web", password="web") for _ in range(10)]
        for conn in pool:
            conn.execute("SELECT 1" if CONTROL else "SELECT pg_backend_pid()")
        results.append([answer(conn, "SELECT count(*) FROM customers JOIN a_orders USING (id)") for conn in pool[:3]])
    p.judge("three joins", results[1], results[0])
    p.finish()
