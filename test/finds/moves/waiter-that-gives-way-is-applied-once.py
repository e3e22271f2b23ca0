#!/usr/bin/python3
# Judges time.
"""A flip takes the waiters out of a long queue for a row. Each is applied once in the new owner, and keeps what its transaction did before."""
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor

sys.dont_write_bytecode = True
from common import run, until
from rig import answer, cluster, connect, verdict

BEFORE = ["SELECT 1", "TABLE counters", "INSERT INTO notes VALUES (1)", "SAVEPOINT own"]


def count(client: int) -> list[int]:
    numbers = []
    with connect(routers[client // 12]) as conn:
        while not stop.is_set():
            conn.execute("BEGIN")
            conn.execute(BEFORE[client % 4])
            if client % 3:
                (n,), = conn.execute("UPDATE counters SET n = n + 1 WHERE name = %s RETURNING n", ["visits"])
            else:
                (n,), = conn.execute("SELECT n + 1 FROM counters WHERE name = 'visits' FOR UPDATE")
                conn.execute("UPDATE counters SET n = %s WHERE name = 'visits'", [n])
            time.sleep(0.04)
            assert conn.execute("COMMIT").statusmessage == "COMMIT"
            numbers.append(n)
    return numbers


with cluster(nodes=1) as c, ThreadPoolExecutor(24) as pool:
    routers, stop = c.routers(), threading.Event()
    db = connect(routers[0])
    db.execute("CREATE TABLE counters (id int PRIMARY KEY, name text, n int); INSERT INTO counters VALUES (1, 'visits', 0); CREATE TABLE notes (k int)")
    c("group", "create", "g", "--owner", "g", "--tables", "counters")
    c("move", "g", "--to", "s1")
    clients = pool.map(count, range(24))
    try:
        assert until(lambda: answer(db, "SELECT FROM counters WHERE n > 48"), 120)
        flipped = run(c, "flip", "g", timeout=300)
    finally:
        stop.set()
    told = list(clients)
    numbers = sorted(sum(told, []))
    got, expected = answer(db, "SELECT n, (SELECT count(*) FROM notes) FROM counters"), [(len(numbers), sum(map(len, told[2::4])))]
    verdict(flipped and got == expected and numbers == list(range(1, len(numbers) + 1)), f"flipped: {flipped}; expected {expected}, got {got}")
