#!/usr/bin/python3
"""A role goes on reading a view that spans stores after it has lost a membership that gave it the tables too.
The control does not read the view before the REVOKE."""
import pathlib
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent))
import time

from roles import PASSWORD, everywhere, outcome
from rig import CONTROL, cluster, plain, verdict

with cluster("shared,s1", nodes=1) as c, plain() as reference:
    sides = [c.routers()[0], reference]
    everywhere(sides, f"""
        CREATE ROLE readers;
        CREATE ROLE bob LOGIN PASSWORD '{PASSWORD}' IN ROLE readers;
        CREATE TABLE a AS SELECT 1 AS id;
        CREATE TABLE b AS SELECT 1 AS id;
        CREATE VIEW both_ AS SELECT id FROM a JOIN b USING (id);
        GRANT SELECT ON a, b TO readers;
        GRANT SELECT ON both_ TO bob""")
    c.split("g", "b", "s1")
    time.sleep(3)
    if not CONTROL:
        assert outcome(sides[0], "bob", "TABLE both_") == [(1,)]
    everywhere(sides, "REVOKE readers FROM bob")
    time.sleep(6)
    got, expected = (outcome(dsn, "bob", "TABLE both_") for dsn in sides)
    verdict(got == expected, f"6 s after the REVOKE: expected {expected}, got {got}")
