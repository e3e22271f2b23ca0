#!/usr/bin/python3
"""What one-lock-for-notifications.patch costs: commits that may notify, beside each other and beside a store whose standbys hang."""
import concurrent.futures
import pathlib
import signal
import sys
import time

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[2] / "test/finds"))
from rig import answer, cluster, connect, send

with cluster() as c, concurrent.futures.ThreadPoolExecutor(8) as pool:
    conns = [connect(dsn) for dsn in c.routers() * 4]
    conns[0].execute("CREATE TABLE t0 (n int); CREATE TABLE t1 (n int)")
    c.split("g", "t1", "s1")

    def work(i: int) -> int:
        n, end = 0, time.monotonic() + 2
        while time.monotonic() < end:
            conns[i].execute(f"INSERT INTO t{i % 2} SELECT 1 FROM pg_notify('news', '')")
            n += 1
        return n

    print("commits a second:", [sum(pool.map(work, range(8))) // 2 for _ in range(3)])
    standbys = [n["name"] for n in c.nodes("s1") if n["role"] != "primary"]
    conns[1].execute("BEGIN; INSERT INTO t1 SELECT 1 FROM pg_notify('news', '')")
    c.paused = [pid for name in standbys for pid in c.pids(name)]
    send(c.paused, signal.SIGSTOP)
    pool.submit(answer, conns[1], "COMMIT")
    time.sleep(0.05)
    began = time.monotonic()
    conns[0].execute("INSERT INTO t0 SELECT 1 FROM pg_notify('news', '')")
    print(f"a commit in the healthy store took {time.monotonic() - began:.3f} s")
    c.resume()
