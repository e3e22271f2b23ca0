#!/usr/bin/python3
"""Rows of tables with no key stay in their own table when two such tables swap names under writes. That is a race, so the script swaps
them 25 times. CONTROL=1 takes the same locks and renames nothing.
"""
import itertools
import pathlib
import random
import sys
import threading
import time

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent))
from common import run
from rig import CONTROL, answer, cluster, connect, verdict

ROWS = "SELECT (SELECT count(*) FROM log), (SELECT sum(n) FROM log), (SELECT count(*) FROM log_idle), (SELECT sum(n) FROM log_idle)"
SWAP = "ALTER TABLE log RENAME TO swapping; ALTER TABLE log_idle RENAME TO log; ALTER TABLE swapping RENAME TO log_idle"
SAME_LOCKS = "ALTER TABLE log ALTER n DROP DEFAULT; ALTER TABLE log_idle ALTER n DROP DEFAULT"
stop = threading.Event()


def write(dsn: str) -> None:
    with connect(dsn) as conn:
        for n in itertools.takewhile(lambda _: not stop.wait(0.002), range(100_000)):
            answer(conn, f"INSERT INTO log VALUES ({n})")


with cluster("shared,s1", nodes=1, routers=1) as c:
    db = connect(c.routers()[0])
    db.execute("CREATE TABLE log (n int); CREATE TABLE log_idle (n int)")
    db.execute("; ".join(f"CREATE TABLE other_{i} (id int PRIMARY KEY)" for i in range(60)))
    c.split("g", "log,log_idle,other_*", "s1", finish=False)
    writer = threading.Thread(target=write, args=[c.routers()[0]], daemon=True)
    writer.start()
    rng = random.Random(1)
    for _ in range(25):
        db.execute("BEGIN")
        answer(db, SAME_LOCKS if CONTROL else SWAP)
        time.sleep(rng.random() * 0.2)
        answer(db, "COMMIT")
        time.sleep(0.2)
    stop.set()
    writer.join()
    expected = answer(db, ROWS)
    if run(c, "reverse", "g"):
        run(c, "abort", "g")
    got = answer(db, ROWS)
    verdict(got == expected, f"count and sum of log and of log_idle: before the reversal {expected}, after it {got}")
