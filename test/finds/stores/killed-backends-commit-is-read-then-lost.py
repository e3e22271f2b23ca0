#!/usr/bin/python3
"""A row that a read has shown survives a failover, although SIGINT was sent from the store's machine to a writer that
was waiting for the standbys.
"""
import os
import pathlib
import runpy

os.environ["HOW"] = "kill"
runpy.run_path(str(pathlib.Path(__file__).with_name("signalled-commit-is-read-then-lost.py")))
