#!/usr/bin/python3
"""A session goes on after CREATE, ALTER or DROP PUBLICATION outside a transaction block. The control puts them in one.
"""
import pathlib
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from rig import CONTROL, answer, cluster, connect, verdict

with cluster("shared,s1", nodes=1, routers=1) as c:
    connect(c.routers()[0]).execute("CREATE TABLE t (k int PRIMARY KEY)")
    got = []
    for sql in ("CREATE PUBLICATION p", "ALTER PUBLICATION p ADD TABLE t", "DROP PUBLICATION p"):
        conn = connect(c.routers()[0])
        conn.execute(f"BEGIN; {sql}; COMMIT" if CONTROL else sql)
        got.append(answer(conn, "SELECT 1"))
    verdict(got == [[(1,)]] * 3, f"expected the next statement to answer each time, got {got}")
