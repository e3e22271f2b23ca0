#!/usr/bin/python3
"""The usual batch jobs (a backfill of a plain column, a purge of children, a load of parents), which commit in a loop, block `cleave move`,
which says that they would fail. All of them work during the move and after the flip. One run of one blocks for eight days, and a periodic one for good.

Promise: B1 and T2 (unmodified applications; check finds what cannot be kept).
Cause: since bd5ce592 judgeAlone blocks any committing statement that writes either table of a crossing key. The router refuses only those that
may note a key (strategy: Commits && mayNote).
CONTROL=1 runs the jobs only during the move and after the flip."""
import pathlib
import sys
import time

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from rig import CONTROL, answer, cluster, connect, verdict

JOBS = [f"DO $$ BEGIN FOR i IN 1..3 LOOP {sql}; COMMIT; END LOOP; END $$" for sql in (
    "UPDATE orders SET total = i", "DELETE FROM orders WHERE id > i", "INSERT INTO customers (name) VALUES (i)", "UPDATE customers SET name = i")]
with cluster("shared,s1", nodes=1, routers=1) as c:
    conn = connect(c.routers()[0])
    conn.execute("""CREATE TABLE customers (id serial PRIMARY KEY, name text); INSERT INTO customers DEFAULT VALUES;
        CREATE TABLE orders (id serial PRIMARY KEY, customer int REFERENCES customers, total int); INSERT INTO orders (customer) VALUES (1)""")
    c("group", "create", "g", "--owner", "g", "--tables", "orders")
    for job in () if CONTROL else JOBS:
        conn.execute(job)
    for command in ("move", "g", "--to", "s1"), ("flip", "g", "--force"):
        time.sleep(3)
        done = c(*command, check=False)
        if done.returncode:
            verdict(False, f"{command[0]} is refused: {done.stderr}")
        assert [answer(conn, job) for job in JOBS] == ["DO"] * len(JOBS)
    verdict(True, "the jobs work during the move and after the flip")
