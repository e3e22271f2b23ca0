#!/usr/bin/python3
# Expected to fail, by a race.
"""A flip goes through beside a queue for one row that takes a second to drain, whose members have already written the group. CONTROL=1 has them write afterwards."""
import sys
import threading
from concurrent.futures import ThreadPoolExecutor

sys.dont_write_bytecode = True
from common import judge_wait, until
from rig import CONTROL, answer, cluster, connect

WRITES = ["INSERT INTO visits VALUES (1)", "UPDATE counters SET n = n + 1 WHERE name = 'visits'"]

with cluster(nodes=1, routers=1) as c:
    dsn, stop = c.routers()[0], threading.Event()
    db = connect(dsn)
    db.execute("CREATE TABLE visits (k int); CREATE TABLE counters (id int PRIMARY KEY, name text, n int); INSERT INTO counters VALUES (1, 'visits', 0)")
    c("group", "create", "g", "--owner", "g", "--tables", "counters,visits")
    c("move", "g", "--to", "s1")

    def count(_: int) -> None:
        with connect(dsn) as conn:
            while not stop.is_set():
                for sql in "BEGIN", *WRITES[::-1 if CONTROL else 1], "SELECT pg_sleep(0.05)", "COMMIT":
                    answer(conn, sql)

    with ThreadPoolExecutor(20) as pool:
        pool.map(count, range(20))
        try:
            assert until(lambda: answer(db, "SELECT n > 20 FROM counters") == [(True,)], 120)
            judge_wait(c, 8, "flip", "g")
        finally:
            stop.set()
