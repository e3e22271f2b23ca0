#!/usr/bin/python3
# Judges time.
"""A store goes on serving while each of its nodes takes 400 ms for an fsync, and its log stays within a segment."""
import os
import pathlib
import runpy

os.environ.update(HOW="all", NEW_SEGMENT="1")
runpy.run_path(str(pathlib.Path(__file__).with_name("disk-with-slow-writes-stops-the-store.py")))
