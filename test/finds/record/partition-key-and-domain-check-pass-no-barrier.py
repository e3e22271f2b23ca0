#!/usr/bin/python3
# Expected to fail.
"""A client has seen half of a cross-store transaction. Its next insert misses the other half, if a foreign key on one partition or
a domain's check does the reading. It gets 23503 or 23514 for a row that is valid. Breaks P6, T1, T2.

The writer's router is paused between its decision and COMMIT PREPARED. With CONTROL=1 it is not. halfway.py has the statements.
"""
import sys

sys.dont_write_bytecode = True
import halfway

halfway.run("child in partition", "domain")
