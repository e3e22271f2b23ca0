#!/usr/bin/python3
"""A READ COMMITTED transaction that has read now() in one store, and then meets a rule with CURRENT_TIMESTAMP in another, succeeds at its first try."""
import pathlib
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from rig import answer, cluster, connect, verdict

with cluster("shared,s1", nodes=1, routers=1) as c:
    conn = connect(c.routers()[0])
    conn.execute("""CREATE TABLE near (n int); INSERT INTO near VALUES (1); CREATE TABLE far (n int); CREATE TABLE log (at timestamptz);
        CREATE RULE stamp AS ON INSERT TO far DO ALSO INSERT INTO log VALUES (CURRENT_TIMESTAMP)""")
    c.split("g", "far,log", "s1")
    now, _, got = [answer(conn, sql) for sql in ("BEGIN", "SELECT now() FROM near", "INSERT INTO far VALUES (1)", "TABLE log")][1:]
    verdict(got == now, f"expected {now}, got {got}")
