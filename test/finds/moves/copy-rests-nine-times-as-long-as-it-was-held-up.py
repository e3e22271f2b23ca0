#!/usr/bin/python3
# Expected to fail.
"""A copy that has given way to clients has one chunk held up for 14 s. It then does nothing for over 30 s, though the clients have gone.

Breaks no numbered promise: a move stands still for no reason, for nine times as long as any stall.
Cause: throttle.admit in internal/move/replicate/throttle.go takes all of a chunk's wall time for work, and rests in proportion with no limit.
CONTROL=1 does not hold the chunk.
"""
import os
import pathlib
import signal
import subprocess
import sys
import tempfile
import threading
import time

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from rig import CLEAVE, CONTROL, cluster, connect, send, verdict


def until(good, seconds: float) -> bool:
    end = time.monotonic() + seconds
    while not good():
        if time.monotonic() > end:
            return False
        time.sleep(0.1)
    return True


def copied() -> int:
    return c.status()["groups"][0].get("rows_copied") or 0


def browse() -> None:
    with connect(router) as conn:
        while not gone.wait(0.1):
            conn.execute("SELECT FROM t WHERE k = 1")


def slow_commits(microseconds: int) -> None:
    for sql in "ALTER SYSTEM SET commit_siblings = 0", f"ALTER SYSTEM SET commit_delay = {microseconds}", "SELECT pg_reload_conf()":
        direct.execute(sql)


with tempfile.TemporaryDirectory() as traps:
    os.environ["CLEAVE_CRASHPOINTS"] = traps
    with cluster("shared,s1", nodes=1, routers=1) as c:
        router, direct, gone = c.routers()[0], connect(c.primary("shared")["dsn"]), threading.Event()
        connect(router).execute("CREATE TABLE t (k int PRIMARY KEY); INSERT INTO t SELECT generate_series(1, 400000)")
        c("group", "create", "g", "--owner", "g", "--tables", "t")
        threading.Thread(target=browse, daemon=True).start()
        move = subprocess.Popen([CLEAVE, "move", "g", "--to", "s1", "--rows-per-second", "2000"], env=c.env, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        try:
            assert until(lambda: copied() > 4000, 60)
            pathlib.Path(traps, "backfill.chunk-read").write_text("wait")
            assert until(lambda: list(pathlib.Path(traps).glob("*-read.*")), 60)
            slow_commits(100000)  # so the copy's share falls to a tenth
            time.sleep(0 if CONTROL else 14)  # no rest is owed if it ends in the quiet second that the governor takes every ten
            send([int(hit.suffix[1:]) for hit in pathlib.Path(traps).glob("*-read.*")], signal.SIGCONT)
            time.sleep(3)
            gone.set()
            slow_commits(0)
            before = copied()
            goes_on = until(lambda: copied() > before + 4000, 30)
        finally:
            move.kill()
        verdict(goes_on, f"expected the copy to go on from {before} rows within 30 s, got {copied()}")
