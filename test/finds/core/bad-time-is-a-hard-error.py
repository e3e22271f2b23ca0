#!/usr/bin/python3
"""pg_input_is_valid says no to a bad date, in a store whose view has made a time of a text under another store's clock."""
# Expected to fail.
# Needs the newer PostgreSQL.
import pathlib
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from rig import answer, cluster, connect, verdict

with cluster("shared,s1", nodes=1, routers=1) as c:
    conn = connect(c.routers()[0])
    conn.execute("CREATE TABLE near (n int); CREATE TABLE far (word text); INSERT INTO far VALUES ('now'); CREATE VIEW times AS SELECT word::timestamptz FROM far")
    c.split("g", "far", "s1")
    conn.execute("BEGIN; SELECT now() FROM near; TABLE times; COMMIT")
    got = answer(conn, "SELECT pg_input_is_valid('x', 'date') FROM far")
    verdict(got == [(False,)], f"expected false, got {got}")
