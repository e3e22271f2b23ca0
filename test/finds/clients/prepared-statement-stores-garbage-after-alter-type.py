#!/usr/bin/python3
"""After ALTER COLUMN TYPE, a prepared INSERT still stores the value that it is given.

The client prepares as pgx and asyncpg do: it names no parameter types, is told them by Describe, and sends binary values.
CONTROL=1 leaves the ALTER TABLE out.
"""
import pathlib
import struct
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from compare import differs
from rig import CONTROL, cluster, plain, verdict
from wire import SYNC, bind, describe, execute, parse

NOON = 8766 * 86400 * 10**6 + 12 * 3600 * 10**6  # 2024-01-01 12:00
CASES = [
    ("bigint", "double precision", struct.pack("!q", 200)),
    ("integer", "real", struct.pack("!i", 200)),
    ("timestamp", "timestamptz", struct.pack("!q", NOON)),
    ("integer", "bigint", struct.pack("!i", 200)),
]

with cluster("shared,s1", nodes=1, routers=1) as c, plain() as reference:
    dsn, wrong = c.routers()[0], False
    for n, (old, new, value) in enumerate(CASES):
        insert = bind([value], "put", formats=[1]) + execute() + SYNC
        wrong |= differs(f"{old} to {new}", dsn, reference, [
            "SET TimeZone = 'America/New_York'",
            f"CREATE TABLE t{n} (v {old})",
            parse(f"INSERT INTO t{n} VALUES ($1)", "put") + describe("S", "put") + SYNC,
            insert,
            "SELECT 1" if CONTROL else f"ALTER TABLE t{n} ALTER v TYPE {new}",
            insert,
            f"SELECT v FROM t{n}",
        ], ["0A000"])
    verdict(not wrong, "expected the same value twice in each table")
