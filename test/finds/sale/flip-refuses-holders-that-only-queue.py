#!/usr/bin/python3
"""Flips go through beside a queue of 0.7 s for one hot row, and fail no order, whether a checkout begins with its lock or with its order."""
# Judges time.
import pathlib
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
import psycopg
from rig import cluster, connect, verdict

CLIENTS = 30
ORDER, LOCK = "INSERT INTO orders DEFAULT VALUES RETURNING id", "SELECT sold FROM stock WHERE id = 1 FOR UPDATE"


def shop(opening: list[str], done: threading.Event) -> None:
    with connect(dsn) as conn:
        while not done.is_set():
            try:
                for sql in "BEGIN", *opening:
                    conn.execute(sql)
                time.sleep(0.02)
                conn.execute("UPDATE stock SET sold = sold + 1 WHERE id = 1")
                conn.execute("COMMIT")
                placed.append(1)
            except psycopg.errors.SerializationFailure as error:
                conn.execute("ROLLBACK")
                failed.append(str(error))


with cluster("shared,s1", nodes=1, routers=1) as c, ThreadPoolExecutor(CLIENTS) as pool:
    dsn, placed, failed = c.routers()[0], [], []
    db = connect(dsn)
    db.execute("CREATE TABLE orders (id bigserial PRIMARY KEY); CREATE TABLE stock (id int PRIMARY KEY, sold int); INSERT INTO stock VALUES (1, 0)")
    for group in "orders", "stock":
        c("group", "create", group, "--owner", group, "--tables", group)
        c("move", group, "--to", "s1")
    for verb, opening in ("flip", [ORDER, LOCK]), ("reverse", [LOCK, ORDER]):
        stop, warm = threading.Event(), len(placed) + 3 * CLIENTS
        clients = [pool.submit(shop, opening, stop) for _ in range(CLIENTS)]
        try:
            while len(placed) < warm and not any(client.done() for client in clients):
                time.sleep(0.05)
            for group in "orders", "stock":
                ran = c(verb, group, check=False)
                print(verb, group, ran.stdout.strip(), len(failed))
                failed += ran.stderr.strip().splitlines()[-1:] if ran.returncode else []
        finally:
            stop.set()
        for client in clients:
            client.result()
    counts = db.execute("SELECT (SELECT count(*) FROM orders), sold FROM stock").fetchone()
    verdict(not failed and counts == (len(placed), len(placed)), f"{len(failed)} failures {failed[:1]}; {len(placed)} orders were placed, and the tables have {counts}")
