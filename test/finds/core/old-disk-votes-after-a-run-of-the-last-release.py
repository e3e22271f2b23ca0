#!/usr/bin/python3
# Expected to fail.
"""An acknowledged write is lost, although only one disk has gone back in time. A node is stopped, runs for a while as the release before, as when an
upgrade is taken back, and returns as this one with its disk from that stop. It votes at once, and with a standby that lags it replaces a lost primary.
Breaks P1 and N7.

A farewell is for the first run that asks the peer by name (Witness.Asked in internal/node/election/farewell.go). The release before asks with no
name, so it works without using the farewell up, and regainVote then takes the old disk for current.

CONTROL=1 makes the run in between with this release.
"""
import contextlib
import os
import pathlib
import shutil
import signal
import subprocess
import sys
import time
from collections.abc import Callable

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
import psycopg
from rig import CLEAVE, CONTROL, cluster, connect, family, send, verdict


def until(good: Callable[[], object], seconds: float) -> object:
    deadline = time.monotonic() + seconds
    while time.monotonic() < deadline:
        with contextlib.suppress(psycopg.Error):
            if got := good():
                return got
        time.sleep(0.2)
    return None


def orders() -> object:
    with connect(dsn, connect_timeout=5) as conn:
        return conn.execute("SELECT count(*) FROM orders").fetchall()


def stop(name: str) -> None:
    c("dev", "stop", name, "--dir", c.dir)


with cluster("shared", routers=1) as c:
    dsn, primary = c.routers()[0], c.primary("shared")
    connect(dsn).execute("CREATE TABLE orders (id int)")
    returning, lagging = (node["name"] for node in c.nodes("shared") if node["role"] != "primary")
    disk, copy = c.dir / "data" / returning, c.dir / "copy"

    c.paused = [primary["pid"]]  # so the other standby answers first, and gets the farewell
    send(c.paused, signal.SIGSTOP)
    stop(returning)
    c.resume()
    subprocess.run(["cp", "-a", disk, copy], check=True)

    with (c.dir / "logs" / f"{returning}.log").open("a") as log:
        between = subprocess.Popen([CLEAVE if CONTROL else os.environ["CLEAVE_OF_FORMAT_10"], "node", "--name", returning, "--config", c.dir / "cluster.yaml"],
                                   stdout=log, stderr=log, env={"PATH": os.environ["PATH"]})
    try:
        if not until(lambda: between.poll() is not None or sum(node.get("voting", False) for node in c.nodes("shared")) == 3, 60) or between.poll() is not None:
            assert not CONTROL
            verdict(True, "the release before does not join the store")
        primary = c.primary("shared")
        assert primary["name"] not in (returning, lagging)
        with connect(primary["dsn"]) as store:
            c.paused = [pid for pid, in store.execute("SELECT pid FROM pg_stat_replication WHERE application_name = %s", [lagging])]
        send(c.paused, signal.SIGSTOP)
        connect(dsn).execute("INSERT INTO orders VALUES (1)")
        send([between.pid, *c.pids(primary["name"]), *family(between.pid)], signal.SIGKILL)  # at once, or the two standbys would elect
        c.paused = []
    finally:
        if between.poll() is None:
            send(family(between.pid), signal.SIGKILL)
        between.wait()

    shutil.rmtree(disk)
    copy.rename(disk)
    c.start(returning)
    print("without the primary:", until(orders, 15), flush=True)
    stop(primary["name"])
    c.start(primary["name"])
    got = until(orders, 60)
    verdict(got == [(1,)], f"expected the acknowledged order, got a count of {got}")
