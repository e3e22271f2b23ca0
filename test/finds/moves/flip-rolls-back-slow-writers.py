#!/usr/bin/python3
# Expected to fail.
"""A flip of a group that is never without a slow writer goes through, and fails none of them. CONTROL=1 makes them quick.
"""
import pathlib
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent))
from common import flip_beside_slow_writers
from rig import cluster, verdict

with cluster("shared,s1", nodes=1, routers=1) as c:
    flip, errors = flip_beside_slow_writers(c)
    verdict(flip.returncode == 0 and not errors, f"the flip exited {flip.returncode}, and the writers got {errors}")
