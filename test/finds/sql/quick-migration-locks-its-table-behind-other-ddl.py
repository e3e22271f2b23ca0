#!/usr/bin/python3
"""One team runs a long, harmless statement on its own moved table: VALIDATE CONSTRAINT, which blocks no reader or writer. Meanwhile another adds a
nullable column to an unrelated table of the first store. That takes its ACCESS EXCLUSIVE lock, and then waits for the first team's statement.
So every read and write of its table stops for as long as that runs. On one PostgreSQL it takes a millisecond.

Promise: B3 (nothing goes down) and T1. Cause: all DDL updates the one row of cleave.catalog in the first store after taking its own locks,
and keeps that until it commits everywhere. open-ddl-holds-up-all-other-ddl.py has the wait alone. CONTROL=1 moves nothing.
"""
import pathlib
import sys
import threading
import time

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from rig import CONTROL, answer, cluster, connect, verdict

with cluster("shared,s1", nodes=1, routers=1) as c:
    dsn = c.routers()[0]
    app = connect(dsn)
    app.execute("CREATE TABLE customers (id int PRIMARY KEY); CREATE TABLE orders (id int PRIMARY KEY); INSERT INTO orders SELECT generate_series(1, 20)")
    if not CONTROL:
        c.split("g", "orders", "s1")
    app.execute("ALTER TABLE orders ADD CONSTRAINT sane CHECK (id > 0) NOT VALID")
    slow, first = connect(dsn), connect(c.primary("shared")["dsn"])
    slow.execute("BEGIN; ALTER TABLE orders VALIDATE CONSTRAINT sane")  # stands for a large table
    quick = threading.Thread(target=answer, args=(connect(dsn), "ALTER TABLE customers ADD note text"))
    quick.start()
    while quick.is_alive() and not first.execute("SELECT FROM pg_locks WHERE locktype = 'transactionid' AND NOT granted").rowcount:
        time.sleep(0.01)
    app.execute("SET lock_timeout = '5s'")
    got = [answer(app, "SELECT id FROM customers WHERE id = 1")]
    slow.execute("COMMIT")
    quick.join()
    got.append(answer(app, "SELECT note FROM customers"))
    verdict(got == [[], []], f"reads of the customers, during and after, gave {got}")
