#!/usr/bin/python3
# Expected to fail.
# Judges time.
"""While a store is down, a transaction's update by key of a row that it has left in doubt in a healthy store gets no answer for as long as the
outage lasts, and keeps its connection. 6b39bc26 gave 40001 at once. Breaks T11.

A block's first update in a store now runs ahead of its barrier (runAhead in internal/router/exec/ahead.go), and waits for the prepared
transaction's row lock. The barrier that it begins after 50 ms fails once the decider is down, but nobody waits for that one.

CONTROL=1 sends the update by itself, outside a block. It then passes the barrier first.
"""
import pathlib
import signal
import sys
import time
from concurrent.futures import ThreadPoolExecutor, wait

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from rig import CONTROL, answer, cluster, connect, send, verdict

PATIENCE = 30
UPDATE = "UPDATE accounts SET n = n + 1 WHERE id = 1"
TRANSFER = f"BEGIN; UPDATE orders SET n = n + 1 WHERE id = 1; {UPDATE}"

with cluster("shared,s1", nodes=1) as c:
    pool, dsns = ThreadPoolExecutor(), c.routers()
    writer, client = connect(dsns[0]), connect(dsns[1])
    writer.execute("""CREATE TABLE orders (id int PRIMARY KEY, n int); CREATE TABLE accounts (id int PRIMARY KEY, n int);
        INSERT INTO orders VALUES (1, 0); INSERT INTO accounts VALUES (1, 0)""")
    c.split("sales", "orders", "s1")
    writer.execute(TRANSFER + "; COMMIT")
    writer.execute(TRANSFER)
    with connect(c.primary("shared")["dsn"]) as store:
        c.pause("s1-1")
        commit = pool.submit(answer, writer, "COMMIT")
        while not store.execute("SELECT FROM pg_prepared_xacts").rowcount:
            assert not commit.done(), "nothing was left in doubt"
            time.sleep(0.01)
    send(c.paused, signal.SIGKILL)
    c.paused = []
    commit.result()  # after which the outage is 10 s old
    if not CONTROL:
        client.execute("BEGIN")
    update = pool.submit(answer, client, UPDATE)
    got = update.result() if wait([update], PATIENCE).done else None
    c("dev", "stop", "s1-1", "--dir", c.dir)
    c.start("s1-1")
    wait([update], PATIENCE)
    verdict(got is not None, f"expected an answer within 10 s, got {got or f'none in {PATIENCE} s'}")
