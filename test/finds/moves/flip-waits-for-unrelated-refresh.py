#!/usr/bin/python3
"""A flip does not wait for an open transaction that has refreshed a view of no group."""
import sys

sys.dont_write_bytecode = True
from common import judge_flip_beside

judge_flip_beside("REFRESH MATERIALIZED VIEW report", 120)
