#!/usr/bin/python3
"""A transaction that has a hot row to itself is already inside the moving groups that its kind goes on to write. So no flip holds it
there while it waits for the orders behind that row.
"""
import pathlib
import sys
import time
from concurrent.futures import ThreadPoolExecutor

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from rig import answer, cluster, connect, verdict

LOCK = "BEGIN", "SELECT sold FROM stock WHERE id = 1 FOR UPDATE", "SELECT count(*) FROM notes"
BILL = "UPDATE bills SET amount = amount + 1 WHERE id = 1", "COMMIT"


def amend(_: int) -> bool:
    with connect(dsn) as conn:
        return [answer(conn, sql) for sql in (*LOCK, "SELECT pg_sleep(0.1)", *BILL)][-1] == "COMMIT"


with cluster("shared,s1", nodes=1, routers=1) as c, ThreadPoolExecutor(8) as pool:
    dsn = c.routers()[0]
    db = connect(dsn)
    db.execute("""CREATE TABLE stock (id int PRIMARY KEY, sold int); INSERT INTO stock VALUES (1, 0); CREATE TABLE notes (id int);
        CREATE TABLE bills (id int PRIMARY KEY, amount int); INSERT INTO bills VALUES (1, 0)""")
    c("group", "create", "billing", "--owner", "billing", "--tables", "bills")
    c("move", "billing", "--to", "s1")
    billed = sum(pool.map(amend, range(12)))
    for sql in LOCK:
        db.execute(sql)
    flip = pool.submit(c, "flip", "billing")
    while not flip.done() and not any("backed off at await" in log.read_text() for log in (c.dir / "logs").glob("mover*")):
        time.sleep(0.1)
    waited = not flip.done()
    for sql in BILL:
        db.execute(sql)
    flip.result()
    verdict(waited and answer(db, "SELECT amount FROM bills") == [(billed + 1,)], f"the flip waited for the holder: {waited}")
