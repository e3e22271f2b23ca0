#!/usr/bin/python3
"""A cancel from a direct connection is lost if it comes between two of a statement's fetches, so the statement commits. Breaks T1.

The session's process in the first store is idle for a round trip then, and PostgreSQL drops a cancel that finds it so.
"""
from cancelled import run

run((n / 20000 for n in range(100)), at_gate=False)
