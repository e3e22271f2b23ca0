#!/usr/bin/python3
"""A move is set up although another group refers to a partitioned table that always has a slow writer.

CONTROL=1 leaves the writers out.
"""
import contextlib
import pathlib
import subprocess
import sys
import threading
import time

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent))
import psycopg
from common import group, run
from rig import CONTROL, cluster, connect, verdict


def write(dsn: str, n: int) -> None:
    conn = connect(dsn)
    time.sleep(1.5 * n)
    with contextlib.suppress(psycopg.OperationalError):  # the cluster has been removed
        for i in range(30):
            conn.execute(f"BEGIN; INSERT INTO orders VALUES ({n * 1000 + i}); SELECT pg_sleep(3); COMMIT")


with cluster("shared,s1", nodes=1, routers=1) as c:
    db = connect(c.routers()[0])
    db.execute("CREATE TABLE orders (id int PRIMARY KEY) PARTITION BY RANGE (id); CREATE TABLE orders_all PARTITION OF orders DEFAULT")
    db.execute("CREATE TABLE invoices (id int PRIMARY KEY, order_id int REFERENCES orders)")
    c("group", "create", "g", "--owner", "g", "--tables", "orders")
    for n in range(0 if CONTROL else 2):
        threading.Thread(target=write, args=[c.routers()[0], n], daemon=True).start()
    time.sleep(2)
    try:
        verdict(run(c, "move", "g", "--to", "s1", timeout=60), "the move ended")
    except subprocess.TimeoutExpired:
        verdict(False, f"expected an empty table to move within 60 s; it is {group(c, 'g')['phase']}: {group(c, 'g')['detail']}")
