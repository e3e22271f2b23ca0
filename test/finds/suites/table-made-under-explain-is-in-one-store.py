#!/usr/bin/python3
# Expected to fail.
"""A DO block makes a table under EXPLAIN ANALYZE. It exists in the first store only, so it can be neither dropped nor moved. Breaks Q16 and T1.

The control leaves the tables in one store. A refusal with 0A000 counts as right.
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
