#!/usr/bin/python3
"""The text 'now', which a view casts to a time, is the transaction's one now() in every store. 0A000 or 40001 would be right too.
"""
# Expected to fail.
import pathlib
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from rig import answer, cluster, connect, verdict

with cluster("shared,s1", nodes=1, routers=1) as c:
    conn = connect(c.routers()[0])
    conn.execute("""CREATE TABLE near (n int); CREATE TABLE far (word text); INSERT INTO near VALUES (1); INSERT INTO far VALUES ('now');
        CREATE VIEW times AS SELECT word::timestamptz FROM far""")
    c.split("g", "far", "s1")
    conn.execute("BEGIN")
    now = answer(conn, "SELECT now() FROM near")
    got = answer(conn, "TABLE times")
    verdict(got in (now, "ERROR 0A000", "ERROR 40001"), f"expected {now}, got {got}")
