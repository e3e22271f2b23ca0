"""A flip beside a long queue for one row."""
import collections
import contextlib
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from rig import answer, cluster, connect


def flip_beside_queue(schema: str, statement: str) -> tuple[collections.Counter, int]:
    """Returns how often clients got each pair of answers, to the statement and to COMMIT, and the counter's last value."""
    with cluster(nodes=1) as c, ThreadPoolExecutor(30) as pool:
        routers, stop = c.routers(), threading.Event()
        db = connect(routers[0])
        db.execute(f"CREATE TABLE counters (id int PRIMARY KEY, name text, n int); INSERT INTO counters VALUES (1, 'visits', 0); {schema}")
        c("group", "create", "g", "--owner", "g", "--tables", "counters")
        c("move", "g", "--to", "s1")

        def count(client: int) -> list[tuple[str, str]]:
            told = []
            with connect(routers[client % 2]) as conn:
                while not stop.is_set():
                    conn.execute("BEGIN")
                    got = answer(conn, statement)
                    time.sleep(0.04)
                    told.append((str(got[0][0] if isinstance(got, list) else got), answer(conn, "COMMIT")))
            return told

        clients = pool.map(count, range(30))
        time.sleep(3)
        with contextlib.suppress(subprocess.TimeoutExpired):
            c("flip", "g", check=False, timeout=15)
        stop.set()
        told = collections.Counter(pair for pairs in clients for pair in pairs)
        return told, answer(db, "SELECT n FROM counters WHERE id = 1")[0][0]
