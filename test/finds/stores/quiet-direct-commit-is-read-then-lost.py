#!/usr/bin/python3
# Expected to fail, by a race.
"""A row that a read has shown survives a failover, although its writer was cancelled, and is a direct client whose log a superuser has turned down."""
import os
import pathlib
import runpy

os.environ["HOW"] = "quiet"
runpy.run_path(str(pathlib.Path(__file__).with_name("signalled-commit-is-read-then-lost.py")))
