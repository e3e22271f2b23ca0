#!/usr/bin/python3
"""A pool of clients has the batches' connections opened and the definitions read before its first order. A new group has none read
again, and a follower is ready for the sale's ids before its flip.
"""
import pathlib
import sys
import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from rig import answer, cluster, connect, verdict

ORDER = "BEGIN", "UPDATE stock SET sold = sold + 1 WHERE id = 1", "INSERT INTO holds (item) VALUES (1)", "COMMIT"


def until(what: str, holds: Callable[[], object]) -> None:
    deadline = time.time() + 90
    while not holds():
        if time.time() > deadline:
            verdict(False, f"waited in vain for {what}")
        time.sleep(0.2)


def definitions_read() -> int:
    return (c.dir / "logs" / "shared-1.log").read_text().count("What deferring needs to know")


def is_warm() -> bool:
    """Fills a pool anew, since a router that is short of time does not try twice."""
    for conn in [connect(dsn) for _ in range(32)]:
        conn.close()
    time.sleep(1)
    return definitions_read() >= 2 and first.execute("SELECT FROM pg_stat_activity WHERE application_name = 'cleave batch'").rowcount > 0


def buyer() -> int:
    conn, placed = connect(dsn), 0
    while not over.wait(0.01):
        placed += [answer(conn, sql) for sql in ORDER][-1] == "COMMIT"
    return placed


def await_batch() -> None:
    last = db.execute("SELECT coalesce(max(id), 0) FROM holds").fetchone()[0]
    until("a batch", lambda: first.execute("SELECT FROM holds WHERE id > %s GROUP BY xmin::text HAVING count(*) > 1", [last + 20]).rowcount)


with cluster("shared,s1", nodes=1, routers=1) as c, ThreadPoolExecutor(8) as pool:
    dsn, over = c.routers()[0], threading.Event()
    db, first, follower = connect(dsn), connect(c.primary("shared")["dsn"]), connect(c.primary("s1")["dsn"])
    db.execute("""CREATE TABLE stock (id int PRIMARY KEY, sold int); INSERT INTO stock VALUES (1, 0);
        CREATE TABLE holds (id bigserial PRIMARY KEY, item int REFERENCES stock)""")
    first.execute("ALTER SYSTEM SET log_statement = 'all'")
    first.execute("SELECT pg_reload_conf()")
    until("the log", lambda: first.execute("SHOW log_statement").fetchone()[0] == "all")
    until("connections and definitions ahead of the first order", is_warm)
    try:
        with db.transaction():  # they meet behind this, however the machine schedules them
            db.execute("UPDATE stock SET sold = sold WHERE id = 1")
            buyers = [pool.submit(buyer) for _ in range(8)]
            time.sleep(1)
        await_batch()
        before = definitions_read()
        c("group", "create", "g", "--owner", "g", "--tables", "stock,holds")
        await_batch()
        again = definitions_read() - before
        first.execute("ALTER SYSTEM RESET log_statement")
        first.execute("SELECT pg_reload_conf()")
        c("move", "g", "--to", "s1")
        until("the follower's watch", lambda: follower.execute("SELECT FROM pg_trigger WHERE tgname = 'cleave_watch'").rowcount)
    finally:
        over.set()
    placed = sum(b.result() for b in buyers)
    c("flip", "g")
    stored = db.execute("SELECT sold, (SELECT count(*) FROM holds) FROM stock").fetchone()
    verdict(again == 0 and stored == (placed, placed), f"a new group had {again} definitions read again; {placed} orders were placed, and {stored} stored")
