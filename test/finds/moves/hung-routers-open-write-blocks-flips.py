#!/usr/bin/python3
"""A router hangs with a write open that nobody waits for. The group must flip all the same, and the write must fail.

The control commits it first.
"""
import pathlib
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from rig import CONTROL, answer, cluster, connect, verdict

with cluster("shared,s1", nodes=1) as c:
    hung, other = map(connect, c.routers())
    other.execute("CREATE TABLE far (n int)")
    c("group", "create", "g", "--owner", "g", "--tables", "far")
    c("move", "g", "--to", "s1")
    hung.execute("BEGIN; INSERT INTO far VALUES (1)" + "; COMMIT" * CONTROL)
    c.pause("router-1")
    flipped = c("flip", "g", check=False).returncode == 0
    c.resume()
    got = flipped, answer(hung, "COMMIT"), answer(other, "TABLE far")
    wanted = (True, "COMMIT", [(1,)]) if CONTROL else (True, "ERROR 40001", [])
    verdict(got == wanted, f"expected {wanted}, got {got}")
