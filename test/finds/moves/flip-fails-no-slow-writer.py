#!/usr/bin/python3
"""A flip of a group that is never without a slow writer fails none of them. It cannot wait for them within the promised stall, so it
gives up and says what to do, and goes through once they have stopped. CONTROL=1 makes them quick.
"""
import pathlib
import sys
import threading

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from rig import CONTROL, answer, cluster, connect, verdict

stop, errors = threading.Event(), []


def write(dsn: str, delay: float) -> None:
    with connect(dsn) as conn:
        stop.wait(delay)
        while not stop.is_set() and not errors:
            got = answer(conn, f"BEGIN; INSERT INTO t VALUES (1); SELECT pg_sleep({0.01 if CONTROL else 3}); COMMIT")
            if str(got).startswith("ERROR"):
                errors.append(got)


with cluster("shared,s1", nodes=1, routers=1) as c:
    connect(c.routers()[0]).execute("CREATE TABLE t (k int)")
    c("group", "create", "g", "--owner", "g", "--tables", "t")
    c("move", "g", "--to", "s1")
    writers = [threading.Thread(target=write, args=[c.routers()[0], n]) for n in range(3)]
    for writer in writers:
        writer.start()
    stop.wait(3)
    flip = c("flip", "g", check=False)
    stop.set()
    for writer in writers:
        writer.join()
    told = flip.returncode == 0 or not CONTROL and "never without a slow writer" in flip.stderr and "--evict" in flip.stderr
    c("flip", "g")
    verdict(told and not errors, f"the flip exited {flip.returncode} ({flip.stderr.strip()[-300:]}), and the writers got {errors}")
