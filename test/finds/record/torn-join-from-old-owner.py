#!/usr/bin/python3
"""Joins that a router had routed before it was paused for a flip never join the old copy with a table that has moved on.
Each reader repeats one join inside a READ COMMITTED transaction. In the control the flip comes without the pause."""
import pathlib
import sys
import threading
import time

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
import psycopg
from rig import CONTROL, cluster, connect, verdict

JOIN = "SELECT a.n, b.n FROM a JOIN b USING (k)"
ROUNDS = 5
stop = threading.Event()
torn: list[tuple[int, int]] = []
joins = [0]


def write(dsn: str) -> None:
    conn = connect(dsn)
    while not stop.is_set():
        try:
            conn.execute("UPDATE c SET n = n + 1 WHERE k = 1; UPDATE a SET n = n + 1 WHERE k = 1; UPDATE b SET n = n + 1 WHERE k = 1")
        except psycopg.errors.SerializationFailure:
            pass


def read(dsn: str) -> None:
    conn = connect(dsn)
    while not stop.is_set():
        try:
            conn.execute("BEGIN")
            for _ in range(20):
                a, b = conn.execute(JOIN).fetchone()
                joins[0] += 1
                if a != b:
                    torn.append((a, b))
            conn.execute("COMMIT")
        except psycopg.errors.SerializationFailure:
            conn.execute("ROLLBACK")


with cluster("shared,s1") as c:
    dsns = c.routers()
    admin = connect(dsns[0])
    for table in "abc":
        admin.execute(f"CREATE TABLE {table} (k int PRIMARY KEY, n int); INSERT INTO {table} VALUES (1, 0)")
    c.split("c", "c", "s1")
    c("group", "create", "a", "--owner", "a", "--tables", "a")
    c("move", "a", "--to", "s1")
    clients = [threading.Thread(target=write, args=(dsns[0],))] + [threading.Thread(target=read, args=(dsns[1],)) for _ in range(24)]
    try:
        for client in clients:
            client.start()
        for round in range(ROUNDS):
            time.sleep(2)
            if not CONTROL:
                c.pause("router-2")
            c("flip", "a")
            time.sleep(0.3)
            c.resume()
            time.sleep(1)
            print(f"after flip {round + 1}: {len(torn)} torn joins of {joins[0]}", flush=True)
            c("reverse", "a")
    finally:
        stop.set()
        c.resume()
        for client in clients:
            client.join()
    verdict(not torn, f"expected a.n = b.n in all {joins[0]} joins, as every transaction raises both; got {len(torn)} that differ: {torn[:8]}")
