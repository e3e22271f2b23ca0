#!/usr/bin/python3
# Judges time.
"""A flip goes through, and fails nobody, beside a queue for one row inside PostgreSQL that takes a second to drain."""
import pathlib
import sys
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from rig import CONTROL, answer, cluster, connect, verdict

with cluster(nodes=1) as c:
    routers, stop = c.routers(), threading.Event()
    connect(routers[0]).execute("CREATE TABLE counters (id int PRIMARY KEY, name text, n int); INSERT INTO counters VALUES (1, 'visits', 0)")
    c("group", "create", "g", "--owner", "g", "--tables", "counters")
    c("move", "g", "--to", "s1")

    def count(client: int) -> list[str]:
        told = []
        with connect(routers[client % 2]) as conn:
            while not stop.is_set():
                conn.execute("BEGIN")
                answer(conn, "UPDATE counters SET n = n + 1 WHERE name = 'visits'")
                time.sleep(0.025)
                told.append(answer(conn, "COMMIT"))
        return told

    with ThreadPoolExecutor(40) as pool:
        clients = pool.map(count, range(2 if CONTROL else 40))
        while connect(routers[0]).execute("SELECT n FROM counters").fetchone()[0] < 80:
            time.sleep(0.1)
        try:
            flipped = c("flip", "g", check=False, timeout=15).returncode == 0
        except subprocess.TimeoutExpired:
            flipped = False
        stop.set()
        told = [tag for tags in clients for tag in tags]
    verdict(flipped and set(told) == {"COMMIT"}, f"flipped: {flipped}; {len(told) - told.count('COMMIT')} of {len(told)} transactions failed")
