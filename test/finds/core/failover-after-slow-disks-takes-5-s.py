#!/usr/bin/python3
# Expected to fail.
"""Every disk of a store is slow for some seconds. They recover, and the primary is killed. A write must wait at most 2 s (P5)."""
import pathlib
import signal
import sys
import time

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from rig import CONTROL, answer, cluster, connect, send, verdict
from slow_disk import preloaded, require_loaded

with preloaded(300), cluster("shared", routers=1) as c:
    client = connect(c.routers()[0])
    client.execute("CREATE TABLE notes ()")
    require_loaded(c.primary("shared"))
    flags = [] if CONTROL else [c.dir / "data" / n["name"] / "slow-syncs" for n in c.nodes("shared")]
    for flag in flags:
        flag.touch()
    while flags and not any("leases are long" in log.read_text() for log in (c.dir / "logs").iterdir()):
        time.sleep(0.1)
    while answer(client, "INSERT INTO notes DEFAULT VALUES") != "INSERT 0 1":
        pass
    pids = c.pids(c.primary("shared")["name"])
    for flag in flags:
        flag.unlink()
    send(pids, signal.SIGKILL)
    began = time.monotonic()
    while answer(client, "INSERT INTO notes DEFAULT VALUES") != "INSERT 0 1":
        client = connect(c.routers()[0]) if client.closed else client
    verdict((took := time.monotonic() - began) <= 2, f"the write took {took:.1f} s")
