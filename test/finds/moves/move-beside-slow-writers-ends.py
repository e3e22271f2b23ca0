#!/usr/bin/python3
"""A move ends although another group refers to a partitioned table that always has a slow writer. If it cannot be set up, it is undone
and says what to do, fails no writer, and goes through once they have stopped.

CONTROL=1 leaves the writers out.
"""
import itertools
import pathlib
import subprocess
import sys
import threading
import time

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent))
from common import group, run
from rig import CONTROL, answer, cluster, connect, verdict

stop, errors = threading.Event(), []


def write(dsn: str, n: int) -> None:
    conn = connect(dsn)
    stop.wait(1.5 * n)
    for i in itertools.takewhile(lambda _: not stop.is_set(), itertools.count(n * 1000)):
        got = answer(conn, f"BEGIN; INSERT INTO orders VALUES ({i}); SELECT pg_sleep(3); COMMIT")
        if str(got).startswith("ERROR"):
            return errors.append(got)


with cluster("shared,s1", nodes=1, routers=1) as c:
    db = connect(c.routers()[0])
    db.execute("CREATE TABLE orders (id int PRIMARY KEY) PARTITION BY RANGE (id); CREATE TABLE orders_all PARTITION OF orders DEFAULT")
    db.execute("CREATE TABLE invoices (id int PRIMARY KEY, order_id int REFERENCES orders)")
    c("group", "create", "g", "--owner", "g", "--tables", "orders")
    writers = [threading.Thread(target=write, args=[c.routers()[0], n], daemon=True) for n in range(0 if CONTROL else 2)]
    for writer in writers:
        writer.start()
    time.sleep(2)
    try:
        move = c("move", "g", "--to", "s1", check=False, timeout=60)
    except subprocess.TimeoutExpired:
        verdict(False, f"expected the move of an empty table to end within 60 s; it is {group(c, 'g')['phase']}: {group(c, 'g')['detail']}")
    stop.set()
    for writer in writers:
        writer.join()
    told = move.returncode == 0 or not CONTROL and "undone" in move.stderr and "public.orders, which is never without a slow writer" in move.stderr
    orphan = answer(db, "INSERT INTO invoices VALUES (1, -1)")
    verdict(told and not errors and orphan == "ERROR 23503" and run(c, "move", "g", "--to", "s1"),
            f"the move exited {move.returncode} ({move.stderr.strip()[-300:]}), the writers got {errors}, and an orphan {orphan}")
