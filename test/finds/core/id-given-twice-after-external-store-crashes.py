#!/usr/bin/python3
"""An id that was drawn for a deferred insert is not used after an external store has recovered from a backend's crash."""
import signal
import time
from concurrent.futures import ThreadPoolExecutor

import psycopg
from common import add_external, until
from rig import CONTROL, answer, cluster, connect, plain, send, verdict

SELL = "UPDATE stock SET qty = qty - 1 WHERE id = 1"
ORDER = "INSERT INTO orders (buyer) VALUES ('{}') RETURNING id"


def shop(dsn: str) -> None:
    with connect(dsn) as conn:
        for _ in range(3):
            conn.execute(f"BEGIN; {SELL}")
            time.sleep(0.03)
            answer(conn, "COMMIT")


def up(dsn: str) -> bool:
    try:
        return bool(connect(dsn).execute("SELECT 1").rowcount)
    except psycopg.Error:
        return False


with cluster("shared", nodes=1, routers=1) as c, plain() as external:
    add_external(c, "outside", external)
    dsn = c.routers()[0]
    connect(dsn).execute("""CREATE TABLE stock (id int PRIMARY KEY, qty int NOT NULL); INSERT INTO stock VALUES (1, 100000);
        CREATE TABLE orders (id serial, buyer text, placed timestamptz DEFAULT now(), PRIMARY KEY (id, placed))""")
    c.split("g", "stock,orders", "outside")
    for _ in range(3):  # any other commit in the few milliseconds before the crash saves the draw
        with ThreadPoolExecutor(6) as pool:  # makes the row hot
            list(pool.map(shop, [dsn] * 6))
        time.sleep(0.3)
        victim, ann = connect(external), connect(dsn)
        victim.execute("CHECKPOINT")  # so that the next draw needs a record in the log, as every 33rd does
        ann.execute("BEGIN")
        ann.execute(SELL)
        hers = answer(ann, ORDER.format("ann"))
        if not CONTROL:
            send([victim.info.backend_pid], signal.SIGKILL)
            time.sleep(0.3)
            until(lambda: up(external), 30, "the store did not recover")
            with ThreadPoolExecutor(12) as pool:  # the router finds that its pooled connections are gone
                list(pool.map(lambda _: answer(connect(dsn), "SELECT pg_sleep(0.2) FROM stock"), range(24)))
        his = answer(connect(dsn), ORDER.format("bob"))
        print("ann is given", hers, "and bob", his, "; ann's commit:", answer(ann, "COMMIT"))
        twice = connect(external).execute("SELECT id, array_agg(buyer) FROM orders GROUP BY id HAVING count(*) > 1").fetchall()
        if twice:
            break
    verdict(not twice, f"ids that two orders have: {twice}")
