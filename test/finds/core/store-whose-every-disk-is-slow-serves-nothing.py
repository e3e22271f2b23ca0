#!/usr/bin/python3
# Expected to fail, by a race.
# Judges time.
"""A store goes on serving while each of its nodes takes 400 ms for an fsync. It waits for 5-7 s if its log comes to the end of a segment meanwhile."""
import os
import pathlib
import runpy

os.environ["HOW"] = "all"
runpy.run_path(str(pathlib.Path(__file__).with_name("disk-with-slow-writes-stops-the-store.py")))
