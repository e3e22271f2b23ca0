#!/usr/bin/python3
# Expected to fail.
"""A client has seen half of a cross-store transaction. Its ALTER TABLE then misses the other half: a new column and a new type are
filled, for good, with values from before that transaction, and VALIDATE CONSTRAINT reports violations that are not there. Breaks P6, T1, T2.

The writer's router is paused between its decision and COMMIT PREPARED. With CONTROL=1 it is not. halfway.py has the statements.
"""
import sys

sys.dont_write_bytecode = True
import halfway

halfway.run("new column", "new type", "validate", "validate check")
