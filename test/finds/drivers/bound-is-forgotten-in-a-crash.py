#!/usr/bin/python3
"""A store of one node raises a sequence to its bound after a crash, since the log's tail may be lost. It does so before a direct client
can draw. A store that has a subscription, whose worker could, gives no bound.
"""
import contextlib
import pathlib
import sys
import time
from concurrent.futures import ThreadPoolExecutor

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
import psycopg
from rig import cluster, connect, verdict


def rush() -> list[tuple[int]]:
    """Returns the bounds that it leads to. Only a machine that stalls needs more than one try."""
    with connect(dsn) as app, connect(direct) as store:
        for _ in range(5):
            with app.transaction():
                for _ in range(2):
                    app.execute("INSERT INTO orders (n) SELECT generate_series(1, 1000) RETURNING id")
            if bounds := store.execute("SELECT bound FROM cleave.bounds").fetchall():
                break
        return bounds


def first_draw() -> int:
    for _ in range(12000):
        with contextlib.suppress(psycopg.OperationalError), connect(direct) as conn:
            return conn.execute("SELECT nextval('orders_id_seq')").fetchone()[0]
        time.sleep(0.005)
    raise TimeoutError("the store has not come back")


with cluster("shared,s1", nodes=1, routers=1) as c, ThreadPoolExecutor(1) as pool:
    dsn, direct = c.routers()[0], c.primary("shared")["dsn"]
    connect(dsn).execute("CREATE TABLE log (id int); CREATE TABLE orders (id bigserial, n int)")
    c.split("g", "log", "s1")
    [(bound,)] = rush()
    c.kill("shared-1")
    c("dev", "stop", "shared-1", "--dir", c.dir)
    drawing = pool.submit(first_draw)
    c.start("shared-1")
    first = drawing.result()
    connect(direct).execute("CREATE SUBSCRIPTION s CONNECTION '' PUBLICATION p WITH (connect = false, slot_name = NONE)")
    later = rush()
    verdict(first > bound and not later, f"the bound was {bound}, and the first id after the crash {first}; beside a subscription the bounds are {later}")
