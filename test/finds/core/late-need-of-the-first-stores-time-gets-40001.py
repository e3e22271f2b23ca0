#!/usr/bin/python3
"""A READ COMMITTED transaction that has read now() in one store, and then runs dynamic SQL that reads it in another, succeeds at its
first try.
"""
# Expected to fail.
import pathlib
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from rig import answer, cluster, connect, verdict

with cluster("shared,s1", nodes=1, routers=1) as c:
    conn = connect(c.routers()[0])
    conn.execute("CREATE TABLE far (n int); INSERT INTO far VALUES (1)")
    c.split("g", "far", "s1")
    conn.execute("BEGIN; SELECT now() FROM far")
    got = answer(conn, "DO $$ BEGIN EXECUTE 'SELECT now()'; END $$")
    verdict(got == "DO", f"expected DO, got {got}")
