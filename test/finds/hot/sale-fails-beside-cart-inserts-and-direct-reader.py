#!/usr/bin/python3
# Judges time.
"""A sale goes on while shoppers put the hot product in their carts and one direct client reads. The control has no direct client."""
import collections
import time
from concurrent.futures import ThreadPoolExecutor

import psycopg
from crowd import SELL, STOCK, deferred
from rig import CONTROL, cluster, connect, verdict

with cluster("shared", nodes=1, routers=1) as c:
    router, direct = c.routers()[0], c.primary("shared")["dsn"]
    connect(router).execute(STOCK + "UPDATE stock SET qty = 1000000; CREATE TABLE orders (id bigserial PRIMARY KEY); CREATE TABLE carts (product int REFERENCES stock)")
    began, told = time.time(), collections.Counter[str]()

    def shop() -> None:
        conn = connect(router)
        while time.time() < began + 9:
            try:
                for sql in ("BEGIN", SELL, "INSERT INTO orders DEFAULT VALUES RETURNING id", "COMMIT"):
                    conn.execute(sql)
                    time.sleep(0.001)
                told["placed"] += 1
            except psycopg.Error as error:
                told[str(error.sqlstate)] += 1
                conn.execute("ROLLBACK")

    def repeat(dsn: str, sql: str) -> None:
        conn = connect(dsn)
        time.sleep(3)  # the table is hot by then, and every router knows
        while time.time() < began + 9:
            conn.execute(sql)
            time.sleep(0.02)

    with ThreadPoolExecutor(10) as pool:
        work = [pool.submit(shop) for _ in range(8)] + [pool.submit(repeat, router, "INSERT INTO carts VALUES (1)")]
        if not CONTROL:
            work.append(pool.submit(repeat, direct, "SELECT 1"))
        for done in work:
            done.result()
    assert deferred(c), "nothing was deferred"
    verdict(set(told) == {"placed"}, f"orders: {dict(told)}")
