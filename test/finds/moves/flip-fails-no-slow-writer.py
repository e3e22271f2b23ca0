#!/usr/bin/python3
"""A flip of a group that is never without a slow writer fails none of them. It cannot wait for them within the promised stall, so it
gives up and says what to do, and goes through once they have stopped. CONTROL=1 makes them quick.
"""
import pathlib
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent))
from common import flip_beside_slow_writers
from rig import CONTROL, cluster, verdict

with cluster("shared,s1", nodes=1, routers=1) as c:
    flip, errors = flip_beside_slow_writers(c)
    told = flip.returncode == 0 or not CONTROL and "never without a slow writer" in flip.stderr and "--evict" in flip.stderr
    c("flip", "g")
    verdict(told and not errors, f"the flip exited {flip.returncode} ({flip.stderr.strip()[-300:]}), and the writers got {errors}")
