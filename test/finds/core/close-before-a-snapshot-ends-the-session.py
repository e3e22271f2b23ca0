#!/usr/bin/python3
# Expected to fail.
"""A REPEATABLE READ transaction that begins by closing a held cursor gets 40001 for its first query, every time, and its session is ended with 57P02.
So does CLOSE ALL in a session with a temporary table or a lock. No fault is needed. Breaks E1.

CLOSE takes a snapshot in its store, but leaves the participant not queried. So shareCut (internal/router/txn/imports.go) tries an import there, which
PostgreSQL refuses, and noteImport closes the session's own connection.

CONTROL=1 closes the cursor before BEGIN.
"""
import pathlib
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from rig import CONTROL, answer, cluster, connect, verdict

BEGIN = "BEGIN ISOLATION LEVEL REPEATABLE READ"

with cluster("shared,s1", nodes=1, routers=1) as c:
    dsn, got = c.routers()[0], []
    connect(dsn).execute("CREATE TABLE orders (id int); CREATE TABLE invoices AS SELECT 1 AS id")
    c.split("billing", "invoices", "s1")
    for _ in range(3):
        conn = connect(dsn)
        conn.execute("DECLARE page CURSOR WITH HOLD FOR SELECT * FROM orders")
        for sql in ["CLOSE page", BEGIN] if CONTROL else [BEGIN, "CLOSE page"]:
            conn.execute(sql)
        got.append([answer(conn, "SELECT * FROM invoices"), answer(conn, "ROLLBACK")])
    verdict([[(1,)], "ROLLBACK"] in got, f"expected one of three tries to give [(1,)] and keep its session, got {got}")
