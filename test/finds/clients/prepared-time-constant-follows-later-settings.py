#!/usr/bin/python3
"""A time constant in a prepared statement keeps its value when the session changes TimeZone or DateStyle.

CONTROL=1 changes no setting.
"""
import pathlib
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from compare import differs
from rig import CONTROL, cluster, plain, verdict

with cluster("shared,s1", nodes=1, routers=1) as c, plain() as reference:
    wrong = differs("PREPARE", c.routers()[0], reference, [
        "PREPARE p AS SELECT extract(epoch FROM timestamptz '2024-01-01 10:00'), extract(month FROM date '01/02/2024')",
        "EXECUTE p",
        "SELECT 1" if CONTROL else "SET TimeZone = 'Asia/Tokyo'; SET DateStyle = 'ISO, DMY'",
        "EXECUTE p",
    ], ["0A000"])
    verdict(not wrong, "expected the same answer twice")
