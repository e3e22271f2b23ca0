#!/usr/bin/python3
"""A time constant that a prepared statement repeats in GROUP BY keeps its value when the session changes TimeZone.

CONTROL=1 leaves the trigger out.
"""
import pathlib
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from rig import CONTROL, answer, cluster, connect, plain, verdict


def play(dsn: str) -> object:
    with connect(dsn) as conn:
        conn.execute("CREATE TABLE t (at timestamptz); INSERT INTO t VALUES ('2020-01-01 00:00+00'), ('2020-01-01 10:00+00')")
        conn.execute("SET timezone = 'Asia/Kolkata'")
        conn.execute("PREPARE q AS SELECT at > '2020-01-01 03:00', count(*) FROM t GROUP BY at > '2020-01-01 03:00' ORDER BY 1")
        if not CONTROL:
            conn.execute("SET timezone = 'America/Lima'")
        return answer(conn, "EXECUTE q")


with cluster("shared", nodes=1, routers=1) as c, plain() as reference:
    got, expected = play(c.routers()[0]), play(reference)
    verdict(got == expected, f"expected {expected}, got {got}")
