#!/usr/bin/python3
"""While a flip waits, routers make the marks that commits will need after it. And a lone read that goes on during a hold is never stale."""
import pathlib
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from rig import cluster, connect, verdict

SALE = "BEGIN", "UPDATE stock SET sold = sold + 1 WHERE id = 1", "UPDATE bills SET amount = amount + 1 WHERE id = 1", "SELECT pg_sleep(0.01)", "COMMIT"


def sell() -> None:
    conn = connect(dsns[0])
    while not over.is_set():
        for sql in SALE:
            conn.execute(sql)
        sold[0] += 1


def stale_reads() -> int:
    conn, stale = connect(dsns[1]), 0
    while not over.wait(0.002):
        stale += sold[0] > conn.execute("SELECT amount FROM bills WHERE id = 1").fetchone()[0]
    return stale


with cluster("shared,s1", nodes=1) as c, ThreadPoolExecutor(3) as pool:
    dsns, over, sold = c.routers(), threading.Event(), [0]
    db, follower = connect(dsns[1]), connect(c.primary("s1")["dsn"])
    db.execute("""CREATE TABLE stock (id int PRIMARY KEY, sold int); INSERT INTO stock VALUES (1, 0);
        CREATE TABLE bills (id int PRIMARY KEY, amount int); INSERT INTO bills VALUES (1, 0)""")
    c("group", "create", "billing", "--owner", "billing", "--tables", "bills")
    c("move", "billing", "--to", "s1")
    seller, reader = pool.submit(sell), pool.submit(stale_reads)
    try:
        with db.transaction():
            db.execute("INSERT INTO bills VALUES (2, 0)")
            flip, marked = pool.submit(c, "flip", "billing"), False
            while not marked and not flip.done():
                time.sleep(0.05)
                marked = follower.execute("SELECT FROM cleave.marks WHERE (relation, decider) = ('public.bills', 'shared')").rowcount > 0
        if not marked:
            verdict(False, "the follower got no mark while the flip waited")
        flip.result()
        c("reverse", "billing")
    finally:
        over.set()
    seller.result()
    verdict(reader.result() == 0, f"{reader.result()} stale reads beside {sold[0]} sales")
