#!/usr/bin/python3
# Judges time.
"""The store of a sale's orders goes down for good. Each statement must fail after the manual's 10 s, and not wait that long again in its next step."""
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import psycopg
from sale import CONTROL, cluster, connect, metric, open_box_office, verdict

CLIENTS, MOST = 16, 18
ORDER = ("BEGIN", "INSERT INTO bookings (fan) VALUES (1) RETURNING id", "UPDATE seats SET free = free - 1 WHERE show = 1", "COMMIT")


def buy(client: psycopg.Connection) -> float:
    """Returns how long the statement took that has failed, less the further 10 s that the manual gives a commit which was under way."""
    while not over.is_set():
        for sql in ORDER:
            began = time.monotonic()
            try:
                client.execute(sql)
            except psycopg.Error as error:
                return time.monotonic() - began - 10 * (error.sqlstate == "08007")
        time.sleep(0.02)
    return 0


with cluster("shared,s1,s2", nodes=1, routers=1) as c, ThreadPoolExecutor(CLIENTS) as threads:
    open_box_office(c)
    over, dsn = threading.Event(), c.routers()[0]
    clients = [connect(dsn) for _ in range(CLIENTS)]
    buyers = [threads.submit(buy, client) for client in clients]
    while sum(metric(c, "cleave_hot_batch_parts_sum").values()) < 100 and not all(buyer.done() for buyer in buyers):
        time.sleep(0.2)
    if CONTROL:
        over.set()
    else:
        c.kill("s2-1")
    longest = max(buyer.result() for buyer in buyers)
    verdict(longest < MOST, f"the slowest statement failed after {longest:.1f} s")
