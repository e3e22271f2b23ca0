#!/usr/bin/python3
"""A LOCK TABLE or NOTIFY that follows a slow BEGIN still counts after the transaction has updated a hot row. CONTROL=1 leaves the
row cold.
"""
import pathlib
import sys
import threading
import time

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from rig import CONTROL, answer, cluster, connect, plain, verdict
from wire import Client, query

SCHEMA = """
CREATE TABLE stock (sku int PRIMARY KEY, available int); INSERT INTO stock VALUES (1, 1000000);
CREATE TABLE counter (n int); INSERT INTO counter VALUES (0)
"""
SELL = "UPDATE stock SET available = available - 1 WHERE sku = 1"


def crowd(dsn: str, stop: threading.Event) -> None:
    conn, limit = connect(dsn), time.time() + 60
    while not stop.is_set() and time.time() < limit:
        for sql in ("BEGIN", SELL, "SELECT pg_sleep(0.01)", "COMMIT"):
            answer(conn, sql)


def two_increments(dsn: str) -> tuple[int, int]:
    """One reads and writes the counter under a table lock. Returns how many were acknowledged, and the counter."""
    client, rival, told = connect(dsn), connect(dsn), []
    client.execute("BEGIN")
    time.sleep(0.2)
    client.execute("LOCK TABLE counter IN EXCLUSIVE MODE")
    client.execute(SELL)
    seen = client.execute("SELECT n FROM counter").fetchall()[0][0]
    other = threading.Thread(target=lambda: told.append(answer(rival, "UPDATE counter SET n = n + 1")))
    other.start()
    other.join(1)
    answer(client, "UPDATE counter SET n = %s", [seen + 1])
    told.append(answer(client, "COMMIT"))
    other.join()
    return sum(tag in ("UPDATE 1", "COMMIT") for tag in told), answer(rival, "SELECT n FROM counter")[0][0]


def notified(dsn: str) -> tuple[int, int]:
    """Returns how many commits were acknowledged, and how many notifications came."""
    client, listener = connect(dsn), Client(dsn, timeout=3)
    listener.ask(query("LISTEN orders"))
    client.execute("BEGIN")
    time.sleep(0.2)
    client.execute("NOTIFY orders, 'sold'")
    client.execute(SELL)
    committed = answer(client, "COMMIT") == "COMMIT"
    return int(committed), listener.ask(b"", until="A").count("A orders=sold")


def trial(dsn: str) -> tuple[tuple[int, int], tuple[int, int]]:
    connect(dsn).execute(SCHEMA)
    stop = threading.Event()
    others = [threading.Thread(target=crowd, args=(dsn, stop)) for _ in range(0 if CONTROL else 6)]
    for t in others:
        t.start()
    time.sleep(2)
    try:
        return two_increments(dsn), notified(dsn)
    finally:
        stop.set()
        for t in others:
            t.join()


with cluster("shared,s1", nodes=1, routers=1) as c, plain() as reference:
    expected, got = trial(reference), trial(c.routers()[0])
    print(f"increments acknowledged, and the counter: expected {expected[0]}, got {got[0]}")
    print(f"commits acknowledged, and notifications: expected {expected[1]}, got {got[1]}")
    verdict(all(a == b for a, b in got), "expected each acknowledged increment in the counter, and a notification for the commit")
