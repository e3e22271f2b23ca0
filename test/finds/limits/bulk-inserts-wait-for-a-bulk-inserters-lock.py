#!/usr/bin/python3
"""More bulk inserts than a router parses at once wait for a table's lock, whose holder then sends one too. All succeed.

A statement that waits in a store must not keep its turn at the parser.
"""
import time
from concurrent.futures import ThreadPoolExecutor

from memory import answer, cluster, connect, verdict

CLIENTS, ROWS = 6, 24_000


def load(conn, i: int):
    return answer(conn, "INSERT INTO reading VALUES " + ",".join(["(0,1,2,3)"] * (ROWS + i)))


with cluster("shared", nodes=1, routers=1) as c, ThreadPoolExecutor(CLIENTS) as pool:
    holder, watcher = connect(c.routers()[0]), connect(c.primary("shared")["dsn"])
    holder.execute("CREATE TABLE reading (a int, b int, c int, d int)")
    holder.execute("BEGIN; LOCK reading")
    loads = [pool.submit(load, connect(c.routers()[0]), i) for i in range(CLIENTS)]
    deadline = time.monotonic() + 90
    while (waiting := answer(watcher, "SELECT count(*) FROM pg_locks WHERE NOT granted")) != [(CLIENTS,)] and time.monotonic() < deadline:
        time.sleep(0.05)
    own = load(holder, CLIENTS) if waiting == [(CLIENTS,)] else f"only {waiting} have reached the store"
    holder.execute("COMMIT")
    got = [future.result() for future in loads] + [own]
    verdict(got == [f"INSERT 0 {ROWS + i}" for i in range(CLIENTS + 1)], f"expected every insert to succeed, got {got}")
