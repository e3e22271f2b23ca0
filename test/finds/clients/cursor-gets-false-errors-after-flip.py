#!/usr/bin/python3
"""After a flip, FETCH and UPDATE ... WHERE CURRENT OF of an open cursor get their answer or 40001.

CONTROL=1 leaves the flip out.
"""
import pathlib
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from rig import CONTROL, answer, cluster, connect, verdict

with cluster("shared,s1", nodes=1, routers=1) as c:
    reader, writer = connect(c.routers()[0]), connect(c.routers()[0])
    reader.execute("""CREATE TABLE t (k int PRIMARY KEY, v int); INSERT INTO t VALUES (1, 0), (2, 0);
        CREATE FUNCTION value_of(i int) RETURNS int STABLE LANGUAGE plpgsql AS 'BEGIN RETURN (SELECT v FROM t WHERE k = i); END'""")
    c("group", "create", "g", "--owner", "g", "--tables", "t")
    c("move", "g", "--to", "s1")
    reader.execute("BEGIN; DECLARE c CURSOR FOR SELECT k, value_of(k) FROM t; FETCH 1 c")
    writer.execute("BEGIN; DECLARE c CURSOR FOR SELECT k FROM t; FETCH 1 c")
    if not CONTROL:
        c("flip", "g")
    fetched, updated = answer(reader, "FETCH 1 c"), answer(writer, "UPDATE t SET v = 1 WHERE CURRENT OF c")
    verdict(fetched in ([(2, 0)], "ERROR 40001") and updated in ("UPDATE 1", "ERROR 40001"),
            f"expected [(2, 0)] and UPDATE 1, or 40001; got {fetched} and {updated}")
