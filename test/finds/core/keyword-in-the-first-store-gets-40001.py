#!/usr/bin/python3
"""A READ COMMITTED transaction that has read now() in one store, and then calls a function that reads CURRENT_TIMESTAMP in the first,
succeeds at its first try.
"""
import pathlib
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from rig import answer, cluster, connect, verdict

with cluster("shared,s1", nodes=1, routers=1) as c:
    conn = connect(c.routers()[0])
    conn.execute("CREATE TABLE far (n int); INSERT INTO far VALUES (1)")
    conn.execute("CREATE TABLE near (n int); CREATE FUNCTION stamp() RETURNS timestamptz LANGUAGE sql AS 'SELECT CURRENT_TIMESTAMP FROM (SELECT count(*) FROM near) n'")
    c.split("g", "far", "s1")
    for _ in range(40):
        conn.execute("BEGIN; SELECT now() FROM far; COMMIT")
    conn.execute("BEGIN")
    now = answer(conn, "SELECT now() FROM far")
    got = answer(conn, "SELECT stamp()")
    verdict(got == now, f"expected {now}, got {got}")
