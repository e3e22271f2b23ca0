#!/usr/bin/python3
# Expected to fail.
"""A client that bypasses the routers, and runs COPY table TO in a store that the table has left, gets no rows and no error. CONTROL=1
leaves the move out.
"""
import pathlib
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
import psycopg
from rig import CONTROL, cluster, connect, verdict

with cluster("shared,s1", nodes=1, routers=1) as c:
    connect(c.routers()[0]).execute("CREATE TABLE t (k int); INSERT INTO t VALUES (1)")
    if not CONTROL:
        c.split("g", "t", "s1")
    try:
        with connect(c.primary("shared")["dsn"]).cursor().copy("COPY t TO STDOUT") as copy:
            rows = list(copy.rows())
    except psycopg.Error as error:
        verdict(not CONTROL, f"the export was refused: {error}")
    verdict(rows == [("1",)], f"expected one row or an error, got {rows}")
