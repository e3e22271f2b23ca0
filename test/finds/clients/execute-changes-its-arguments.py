#!/usr/bin/python3
"""EXECUTE stores the time and the number that it is given, under any output settings.

CONTROL=1 keeps DateStyle and extra_float_digits at their defaults.
"""
import pathlib
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from compare import differs
from rig import CONTROL, cluster, plain, verdict

with cluster("shared,s1", nodes=1, routers=1) as c, plain() as reference:
    wrong = differs("EXECUTE", c.routers()[0], reference, [
        "CREATE TABLE t (at timestamptz, x float8)",
        "SET TimeZone = 'Asia/Shanghai'",
        "SELECT 1" if CONTROL else "SET DateStyle = 'SQL, DMY'; SET extra_float_digits = 0",
        "PREPARE put (timestamptz, float8) AS INSERT INTO t VALUES ($1, $2)",
        "EXECUTE put ('2024-01-01 10:00+00', 0.1234567890123456)",
        "RESET ALL",
        "SELECT * FROM t",
    ], ["0A000"])
    verdict(not wrong, "expected the values as they were given")
