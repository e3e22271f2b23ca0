#!/usr/bin/python3
"""A slot that is read by SQL through a router outlasts two primaries, in any version of PostgreSQL. CONTROL=1 lets the log reach the standbys."""
import pathlib
import runpy

runpy.run_path(str(pathlib.Path(__file__).with_name("failover-loses-a-direct-readers-slot.py")), {"ROUTED": True})
