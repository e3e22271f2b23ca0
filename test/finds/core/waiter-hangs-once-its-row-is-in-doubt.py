#!/usr/bin/python3
# Judges time.
"""While a store is down, statements that wait for a commit which it has left in doubt in a healthy store get no answer for as long as the outage
lasts, and keep their connections and locks. Breaks T11.

Only a barrier notices that a decider is down. An update that was already in line for the row has passed its own, and an insert of the same
unique key passes none before it runs. Nothing looks at who waits for a prepared transaction.

CONTROL=1 starts the store again at once.
"""
import pathlib
import signal
import sys
import time
from concurrent.futures import ThreadPoolExecutor, wait

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from rig import CONTROL, answer, cluster, connect, send, verdict

PATIENCE = 25
UPDATE, INSERT = "UPDATE accounts SET n = n + 1 WHERE id = 1", "INSERT INTO payments VALUES ({})"
TRANSFER = f"BEGIN; UPDATE orders SET n = n + 1 WHERE id = 1; {UPDATE}; {INSERT}"

with cluster("shared,s1", nodes=1) as c:
    pool, dsns = ThreadPoolExecutor(), c.routers()
    writer, next_in_line, retrier = connect(dsns[0]), connect(dsns[1]), connect(dsns[1])
    writer.execute("""CREATE TABLE orders (id int PRIMARY KEY, n int); CREATE TABLE accounts (LIKE orders INCLUDING ALL); CREATE TABLE payments (id int PRIMARY KEY);
        INSERT INTO orders VALUES (1, 0); INSERT INTO accounts VALUES (1, 0)""")
    c.split("sales", "orders", "s1")
    writer.execute(TRANSFER.format(1) + "; COMMIT")
    writer.execute(TRANSFER.format(2))
    with connect(c.primary("shared")["dsn"]) as store:
        asked = {"the update that was in line": pool.submit(answer, next_in_line, UPDATE)}
        while not store.execute("SELECT FROM pg_stat_activity WHERE wait_event = 'transactionid'").rowcount:
            time.sleep(0.01)
        time.sleep(0.5)
        c.pause("s1-1")
        commit = pool.submit(answer, writer, "COMMIT")
        while not store.execute("SELECT FROM pg_prepared_xacts").rowcount:
            assert not commit.done(), "nothing was left in doubt"
            time.sleep(0.01)
    send(c.paused, signal.SIGKILL)
    c.paused = []
    c("dev", "stop", "s1-1", "--dir", c.dir)
    if CONTROL:
        c.start("s1-1")
    commit.result()
    asked["the insert that is sent again"] = pool.submit(answer, retrier, INSERT.format(2))
    wait(asked.values(), PATIENCE)
    hung = [name for name, result in asked.items() if not result.done()]
    if not CONTROL:
        c.start("s1-1")
    wait(asked.values(), PATIENCE)
    verdict(not hung, f"expected an answer within 10 s; these had none in {PATIENCE} s: {hung}")
