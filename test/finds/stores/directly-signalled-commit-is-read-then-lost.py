#!/usr/bin/python3
"""A row that a read has shown survives a failover, although pg_cancel_backend was called on the store itself, on a writer that
was waiting for the standbys.
"""
import os
import pathlib
import runpy

os.environ["HOW"] = "direct"
runpy.run_path(str(pathlib.Path(__file__).with_name("signalled-commit-is-read-then-lost.py")))
