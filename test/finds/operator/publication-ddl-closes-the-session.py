#!/usr/bin/python3
# Expected to fail.
"""Any CREATE, ALTER or DROP PUBLICATION that a client sends by itself through a router succeeds, and the router then closes the session
with 57P02, with no fault and no split. A migration script or a restore stops there. Breaks S1, T1 and E6."""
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
