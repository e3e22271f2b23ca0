#!/usr/bin/python3
# Expected to fail.
"""A client has seen a cross-store transaction as committed, yet still meets its locks in a store where it only locked. SKIP LOCKED
leaves the row out, NOWAIT gets 55P03 and pg_try_advisory_xact_lock says false. Breaks P6, T1, T2.

The writer's router is paused between its decision and COMMIT PREPARED. With CONTROL=1 it is not. halfway.py has the statements.
"""
import sys

sys.dont_write_bytecode = True
import halfway

halfway.run("skip locked", "nowait", "try lock")
