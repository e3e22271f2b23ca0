#!/usr/bin/python3
"""A bulk INSERT with now() and more constants than the protocol has parameters succeeds. CONTROL=1 has fewer rows.
"""
import pathlib
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from compare import differs
from rig import CONTROL, cluster, connect, plain, verdict

ROWS = ",".join(f"({i}, {i}, 'x', now())" for i in range(21000 if CONTROL else 22000))

with cluster("shared,s1", nodes=1, routers=1) as c, plain() as reference:
    dsn = c.routers()[0]
    for each in (dsn, reference):
        connect(each).execute("CREATE TABLE imports (at timestamptz); CREATE TABLE lines (k int PRIMARY KEY, n int, note text, at timestamptz)")
    c.split("g", "lines", "s1")
    steps = ["BEGIN", "INSERT INTO imports VALUES (now())", "INSERT INTO lines VALUES " + ROWS, "COMMIT", "SELECT count(*) FROM lines"]
    verdict(not differs("the import", dsn, reference, steps), "expected all the rows")
