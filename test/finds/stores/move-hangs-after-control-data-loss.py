#!/usr/bin/python3
"""After the control members have lost their disks, a repeated `cleave move` rebuilds the job, and the movers that kept running take it
up. CONTROL=1 restarts the movers as well.
"""
import shutil
import subprocess
import time

from helpers import whole
from rig import CONTROL, cluster, connect, verdict

with cluster("shared,s1", nodes=1, all_control=True) as c:
    conn = connect(c.routers()[0])
    conn.execute("CREATE TABLE t (k int PRIMARY KEY); INSERT INTO t SELECT generate_series(1, 100)")
    c("group", "create", "g", "--owner", "g", "--tables", "t")
    c("move", "g", "--to", "s1")
    time.sleep(45)  # the copy follows for a while before the flip
    c("flip", "g")

    status = c.status()
    members = [m["name"] for m in status["control"]]
    restarted = members + ([m["name"] for m in status["movers"]] if CONTROL else [])
    for name in restarted:
        c("dev", "stop", name, "--dir", c.dir)
    for name in members:
        shutil.rmtree(c.dir / "data" / name)
    for name in restarted:
        c.start(name)
    whole(c)
    print("phase after the loss:", c.status()["groups"][0]["phase"])

    began = time.monotonic()
    try:
        done = c("move", "g", "--to", "s1", check=False, timeout=100)
        got = f"exit {done.returncode} after {time.monotonic() - began:.0f} s {done.stderr[-200:] if done.returncode else ''}"
    except subprocess.TimeoutExpired:
        done, got = None, f"no answer in 100 s, with the phase {c.status()['groups'][0]['phase']}"
    verdict(done is not None and done.returncode == 0, f"expected the repeated move of 100 rows to end; got {got}")
