#!/usr/bin/python3
"""After 40001 nothing was applied (E1, T12). A batched order gets 40001 and is in the data all the same, so a client that retries buys twice.

The first store dies while it commits a batch that needs no other store. Its nodes start without their volumes, and later with them.

CONTROL=1 starts the nodes with their volumes.
"""
import pathlib
import shutil
import signal
import sys
import time
from concurrent.futures import ThreadPoolExecutor

sys.dont_write_bytecode = True
sys.path.append(str(pathlib.Path(__file__).resolve().parents[1] / "stores"))
from crowd import SELL, STOCK, Client, heat
from helpers import senders, whole
from rig import CONTROL, cluster, connect, family, send, verdict

NODES = ["shared-1", "shared-2", "shared-3"]


def kill(pids: list[int]) -> None:
    send(pids, signal.SIGKILL)
    while any(pathlib.Path(f"/proc/{p}/cwd").exists() for p in pids):
        time.sleep(0.01)


with cluster("shared") as c, ThreadPoolExecutor(3) as pool:
    def pids() -> list[int]:
        return [p for n in NODES for p in family(int((c.dir / "pids" / n).read_text().split()[0]))]

    dsn, data = c.routers()[0], c.dir / "data"
    connect(dsn).execute(STOCK)
    buyer = Client(dsn)
    for _ in range(2):
        heat(dsn)
    paused = senders(c, "shared")
    buyer("BEGIN").result(10)
    buyer(SELL).result(10)
    doomed = pids()
    send(paused, signal.SIGSTOP)  # the commit reaches the primary's disk, and its answer waits
    commit = buyer("COMMIT", 0.35)
    kill(doomed)
    if not CONTROL:
        for n in NODES:
            (data / n).rename(data / f"{n}.volume")
    list(pool.map(c.start, NODES))
    told = commit.result(40)
    if not CONTROL:
        kill(pids())
        for n in NODES:
            shutil.rmtree(data / n)
            (data / f"{n}.volume").rename(data / n)
        list(pool.map(c.start, NODES))
    whole(c, 30)
    left = connect(c.primary("shared")["dsn"]).execute("SELECT qty FROM stock WHERE id = 1").fetchone()[0]
    verdict(told != "ERROR 40001" or left == 1000, f"COMMIT gave {told}, and {1000 - left} was sold")
