#!/usr/bin/python3
"""A transaction that a client has seen as committed holds no lock for NOWAIT, SKIP LOCKED or pg_try_advisory_xact_lock, also in a
store where it only locked.
"""
import sys

sys.dont_write_bytecode = True
import halfway

halfway.run("skip locked", "nowait", "try lock")
