#!/usr/bin/python3
# Judges time.
"""A SERIALIZABLE transaction that begins with SET LOCAL or LOCK waits 10 s at its first query and gets 40001, while an unrelated
cross-store commit waits in a deferred UNIQUE for an open insert, which is not checked ahead of the gate. No fault and no load.

Breaks C1. `OrderSnapshot` sends a participant that has begun straight to a cut of the whole store,
with no hope of a quiet moment, and the waiting commit holds the gate. CONTROL=1 inserts another key, so that the commit does not wait.
"""
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from transfers import bank, timed
from rig import CONTROL, connect, verdict

KEYS = """CREATE TABLE customers (id int PRIMARY KEY); INSERT INTO customers VALUES (1), (2);
    CREATE TABLE orders (customer int UNIQUE DEFERRABLE INITIALLY DEFERRED)"""

with bank(KEYS) as c:
    dsn = c.routers()[0]
    editor, buyer = connect(dsn), connect(dsn)
    time.sleep(11)  # the schema's mark
    for one, other in (("here", "there"), ("there", "here")):  # so that each store has decided for the other
        buyer.execute(f"BEGIN; UPDATE {one} SET balance = 1 WHERE id = 1; UPDATE {other} SET balance = 1 WHERE id = 1; COMMIT")
    buyer.execute("BEGIN ISOLATION LEVEL SERIALIZABLE; SET LOCAL work_mem = '9MB'; TABLE here; COMMIT")  # commits pass the gate once there has been a cut
    editor.execute(f"BEGIN; INSERT INTO orders VALUES ({1 + CONTROL})")
    buyer.execute("BEGIN; UPDATE here SET balance = 1 WHERE id = 1; INSERT INTO orders VALUES (1); UPDATE there SET balance = 1 WHERE id = 1")
    commit = threading.Thread(target=buyer.execute, args=["COMMIT"])
    commit.start()
    time.sleep(0.5)

    def read(opening: str) -> tuple:
        reader = connect(dsn)
        reader.execute("BEGIN ISOLATION LEVEL SERIALIZABLE")
        reader.execute(opening)
        return timed(reader, "SELECT balance FROM here WHERE id = 7")

    got = list(ThreadPoolExecutor().map(read, ["SET LOCAL work_mem = '9MB'", "SET LOCAL app.tenant = 1", "SAVEPOINT s", "LOCK here IN ACCESS SHARE MODE"]))
    editor.execute("ROLLBACK")
    commit.join()
    verdict(all(rows == [(0,)] and seconds < 2 for seconds, rows in got), f"a read of a row that nobody writes: {got}")
