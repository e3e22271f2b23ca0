#!/usr/bin/python3
# Judges time.
"""Every node of a store takes 100 ms for an fsync. The store must serve and lose nothing, and `status` must name the disks."""
import pathlib
import sys
import time

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from rig import answer, cluster, connect, verdict
from slow_disk import preloaded, require_loaded

with preloaded(100), cluster("shared", routers=1) as c:
    client = connect(c.routers()[0])
    client.execute("CREATE TABLE log ()")
    require_loaded(c.primary("shared"))
    flags = [c.dir / "data" / n["name"] / "slow-syncs" for n in c.nodes("shared")]
    for flag in flags:
        flag.touch()
    said, written, end = [], 0, time.monotonic() + 60
    while not said and time.monotonic() < end:
        written += answer(client, "INSERT INTO log DEFAULT VALUES") == "INSERT 0 1"
        said = [warning for warning in c.status()["warnings"] if "slow disks on shared-" in warning]
    for flag in flags:
        flag.unlink()
    [(stored,)] = answer(client, "SELECT count(*) FROM log")
    verdict(bool(said) and stored >= written > 0, f"expected a warning and {written} rows, got {said} and {stored}")
