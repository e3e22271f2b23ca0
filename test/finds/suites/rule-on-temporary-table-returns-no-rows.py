#!/usr/bin/python3
"""The rows that a rule on a temporary table selects reach the client, as in PostgreSQL.
"""
import pathlib
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from rig import CONTROL, answer, cluster, connect, plain, verdict

SCHEMA = "CREATE TABLE stock (k int PRIMARY KEY); INSERT INTO stock VALUES (1), (2)"
STEPS = [
    f"CREATE {'' if CONTROL else 'TEMP'} TABLE asked (k int)",
    "CREATE RULE reply AS ON INSERT TO asked DO INSTEAD SELECT k FROM stock ORDER BY k",
    "INSERT INTO asked VALUES (1)",
]

with cluster("shared,s1", nodes=1) as c, plain() as reference:
    ours, theirs = connect(c.routers()[0]), connect(reference)
    for conn in (ours, theirs):
        conn.execute(SCHEMA)
    for step in STEPS:
        got, expected = answer(ours, step), answer(theirs, step)
        if got == "ERROR 0A000":
            verdict(True, f"refused: {step}")
        if got != expected:
            verdict(False, f"{step}: expected {expected}, got {got}")
    verdict(True, "every answer was the same")
