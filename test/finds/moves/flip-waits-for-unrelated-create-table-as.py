#!/usr/bin/python3
# Expected to fail.
"""A flip does not wait for an open transaction that has made a table of no group."""
import sys

sys.dont_write_bytecode = True
from common import judge_flip_beside

judge_flip_beside("CREATE TABLE archive AS SELECT 1", 15)
