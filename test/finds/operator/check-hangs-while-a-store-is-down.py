#!/usr/bin/python3
"""While the target store is down, `cleave check` and `cleave move` print nothing and never end. 04ecc954 does the same.

Promise: T11 (work that needs a store which is down fails within 10 s).
Cause: checkCounts asks for the target's Pool with no deadline, ahead of readFacts and its 15 s.
CONTROL=1 leaves the store up."""
import pathlib
import subprocess
import sys
import time

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from rig import CONTROL, cluster, connect, verdict

with cluster("shared,s1", nodes=1, routers=1) as c:
    connect(c.routers()[0]).execute("CREATE TABLE orders (id int PRIMARY KEY)")
    c("group", "create", "g", "--owner", "g", "--tables", "orders")
    if not CONTROL:
        c("dev", "stop", "s1-1", "--dir", c.dir)
    hung = []
    for command in "check", "move":
        began = time.monotonic()
        try:
            done = c(command, "g", "--to", "s1", check=False, timeout=40)
            print(f"{command} exits {done.returncode} after {time.monotonic() - began:.0f} s: {done.stderr[-200:]}")
        except subprocess.TimeoutExpired as late:
            print(command, "has printed", late.stdout, late.stderr)
            hung.append(command)
    verdict(not hung, f"with no end after 40 s: {hung}")
