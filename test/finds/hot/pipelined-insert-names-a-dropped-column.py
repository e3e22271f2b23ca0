#!/usr/bin/python3
"""A pipelined insert is deferred, and a migration drops a column that it does not name. It may be told to run again, but never that the column is missing."""
import time
from concurrent.futures import ThreadPoolExecutor

import psycopg
from crowd import SELL, STOCK, deferred, heat
from rig import cluster, connect, verdict


def order(dsn: str) -> str | None:
    try:
        with connect(dsn) as conn, conn.pipeline():
            for sql in "BEGIN", SELL, "INSERT INTO orders (id) VALUES (1)", "TABLE gate", "SELECT count(*) FROM orders", "COMMIT":
                conn.execute(sql)
    except psycopg.Error as error:
        return error.sqlstate
    return None


with cluster("shared", nodes=1, routers=1) as c, ThreadPoolExecutor(1) as pool:
    dsn = c.routers()[0]
    migrator, direct = connect(dsn), connect(c.primary("shared")["dsn"])
    migrator.execute(STOCK + "CREATE TABLE orders (id int PRIMARY KEY, extra int DEFAULT 7); CREATE TABLE gate ()")
    heat(dsn)
    before = deferred(c)
    direct.execute("BEGIN; LOCK gate")
    outcome = pool.submit(order, dsn)
    while not direct.execute("SELECT FROM pg_locks WHERE relation = 'gate'::regclass AND NOT granted").rowcount:
        time.sleep(0.01)
    if put_off := deferred(c) == before + 2:
        migrator.execute("ALTER TABLE orders DROP extra")
    direct.execute("ROLLBACK")
    assert put_off, "the insert was not deferred"
    verdict(outcome.result() in (None, "40001"), f"the order got {outcome.result()}")
