#!/usr/bin/python3
"""A router that cannot reach the machine of a store of one node does not keep its locks in another for over 2 s (P5)."""
# Judges time.
import os
import pathlib
import runpy

os.environ["HOW"] = "lone"
runpy.run_path(str(pathlib.Path(__file__).with_name("router-cut-off-from-one-store-keeps-its-locks.py")))
