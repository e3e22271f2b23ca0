#!/usr/bin/python3
"""A table that a DO block makes under EXPLAIN ANALYZE is in every store, or is refused with 0A000.

The control leaves the tables in one store.
"""
import pathlib
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from rig import CONTROL, answer, cluster, connect, plain, verdict

SCHEMA = "CREATE TABLE moved (k int PRIMARY KEY)"
STEPS = [
    "DO $$ BEGIN EXECUTE 'EXPLAIN ANALYZE CREATE TABLE measured AS SELECT 1 AS k'; END $$",
    "DROP TABLE measured",
]

with cluster("shared,s1", nodes=1) as c, plain() as reference:
    ours, theirs = connect(c.routers()[0]), connect(reference)
    for conn in (ours, theirs):
        conn.execute(SCHEMA)
    if not CONTROL:
        c.split("g", "moved", "s1")
    for step in STEPS:
        got, expected = answer(ours, step), answer(theirs, step)
        if got == "ERROR 0A000":
            verdict(True, f"refused: {step}")
        if got != expected:
            verdict(False, f"{step}: expected {expected}, got {got}")
    verdict(True, "every answer was the same")
