#!/usr/bin/python3
# Judges time.
"""While a store is down, two more statements get no answer for a row that it has left in doubt in a healthy store: an update by key that is
a whole transaction, and a lock by key of a hot row's holder, which keeps its hot row meanwhile. d156896f gave both 40001 at once. Breaks T11.

Both now run ahead of their barrier (runAhead and lockAhead in internal/router/exec), and wait for the prepared transaction's row lock.
The barrier that helpIfStuck begins fails once the decider is down, but nobody waits for it. See core/update-hangs-on-a-row-in-doubt.py.

CONTROL=1 names the row by a range, which passes the barrier first.
"""
import signal
import time
from concurrent.futures import ThreadPoolExecutor, wait

from crowd import CONTROL, STOCK, answer, cluster, connect, heat, verdict
from rig import send

PATIENCE = 25
ROW = "id BETWEEN 1 AND 1" if CONTROL else "id = 1"
TRANSFER = "BEGIN; UPDATE orders SET n = n + 1 WHERE id = 1; UPDATE accounts SET n = n + 1 WHERE id = 1"

with cluster("shared,s1", nodes=1) as c:
    pool, dsns = ThreadPoolExecutor(), c.routers()
    writer, client, holder = connect(dsns[0]), connect(dsns[1]), connect(dsns[1])
    writer.execute(STOCK + """CREATE TABLE orders (id int PRIMARY KEY, n int); CREATE TABLE accounts (id int PRIMARY KEY, n int);
        INSERT INTO orders VALUES (1, 0); INSERT INTO accounts VALUES (1, 0)""")
    c.split("sales", "orders", "s1")
    writer.execute(TRANSFER + "; COMMIT")
    heat(dsns[1])
    holder.execute("BEGIN")
    holder.execute("SELECT id FROM stock WHERE id = 1 FOR UPDATE")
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
    asked = {"lone update": pool.submit(answer, client, f"UPDATE accounts SET n = n + 1 WHERE {ROW}"),
             "holder's lock": pool.submit(answer, holder, f"SELECT n FROM accounts WHERE {ROW} FOR UPDATE")}
    wait(asked.values(), PATIENCE)
    hung = [name for name, result in asked.items() if not result.done()]
    c("dev", "stop", "s1-1", "--dir", c.dir)
    c.start("s1-1")
    holder.cancel()
    client.cancel()
    wait(asked.values(), PATIENCE)
    verdict(not hung, f"expected an answer within 10 s; these had none in {PATIENCE} s: {hung}")
