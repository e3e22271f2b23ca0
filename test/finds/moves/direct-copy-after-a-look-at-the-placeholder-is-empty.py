#!/usr/bin/python3
# Expected to fail.
"""A client that bypasses the routers asks for the size of a table that has left the store, and then runs COPY table TO on the same
connection. It gets no rows and no error. CONTROL=1 leaves the question out.
"""
import pathlib
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
import psycopg
from rig import CONTROL, answer, cluster, connect, verdict

with cluster("shared,s1", nodes=1, routers=1) as c:
    connect(c.routers()[0]).execute("CREATE TABLE t (k int); INSERT INTO t VALUES (1)")
    c.split("g", "t", "s1")
    direct = connect(c.primary("shared")["dsn"])
    if not CONTROL:
        answer(direct, "SELECT pg_relation_size('t')")
    try:
        with direct.cursor().copy("COPY t TO STDOUT") as copy:
            rows = list(copy.rows())
    except psycopg.Error as error:
        verdict(True, f"the export was refused: {error}")
    verdict(rows == [("1",)], f"expected one row or an error, got {rows}")
