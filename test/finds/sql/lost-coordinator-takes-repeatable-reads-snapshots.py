#!/usr/bin/python3
"""With two routers and busy stores, a coordinator takes the cuts for REPEATABLE READ, and kept their snapshots too. If it was lost,
a transaction got 40001 in the next store that it came to."""
import pathlib
import re
import signal
import sys
import threading
import time
import urllib.request
from concurrent.futures import ThreadPoolExecutor

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from rig import answer, cluster, connect, send, verdict


def write(row: int) -> None:
    with connect(dsn) as conn:
        while not over.is_set():
            answer(conn, f"BEGIN; UPDATE here SET n = n + 1 WHERE id = {row}; UPDATE there SET n = n + 1 WHERE id = {row}; COMMIT")
            conn.rollback()


def cuts_of_coordinators() -> int:
    pages = "".join(urllib.request.urlopen(f"http://{m['http']}/metrics").read().decode() for m in coordinators)
    return sum(map(int, re.findall(r"^cleave_cut_seconds_count\S* (\d+)$", pages, re.M)))


with cluster("shared,s1", nodes=1) as c, ThreadPoolExecutor(4) as pool:
    dsn, over = c.routers()[0], threading.Event()
    reader = connect(dsn, prepare_threshold=None)
    for table in ("here", "there"):
        reader.execute(f"CREATE TABLE {table} (id int PRIMARY KEY, n int); INSERT INTO {table} SELECT id, 0 FROM generate_series(1, 4) id")
    c.split("g", "there", "s1")
    status = c.status()
    router, coordinators = [status["routers"][0]["pid"]], status["coordinators"]
    for row in range(1, 5):
        pool.submit(write, row)
    try:
        deadline = time.time() + 90
        while cuts_of_coordinators() < 3:
            assert time.time() < deadline, "no coordinator has taken a cut"
            reader.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; TABLE here; COMMIT")
        reader.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
        first = answer(reader, "SELECT sum(n) FROM here")
        c.paused = router  # ahead of its timer, which would import the other snapshot
        send(router, signal.SIGSTOP)
        send([m["pid"] for m in coordinators], signal.SIGKILL)
        time.sleep(0.3)
        c.resume()
        second = answer(reader, "SELECT sum(n) FROM there")
    finally:
        over.set()
    verdict(first == second, f"one store showed {first}, and the other {second}")
