#!/usr/bin/python3
"""A subscriber gets all rows, although its first copy has yet to begin at a flip."""
import os
import pathlib
import runpy

os.environ["HOW"] = "queued"
runpy.run_path(str(pathlib.Path(__file__).with_name("first-copy-that-the-flip-misses-loses-changes.py")))
