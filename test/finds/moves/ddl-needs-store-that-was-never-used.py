#!/usr/bin/python3
"""DDL goes on while a store is down that has never been given the schema, and that store has it once it is used. CONTROL=1 leaves it up."""
import pathlib
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from rig import CONTROL, answer, cluster, connect, verdict

with cluster("shared,s1", nodes=1, routers=1) as c:
    db = connect(c.routers()[0])
    db.execute("CREATE TABLE t (k int PRIMARY KEY)")
    if not CONTROL:
        c.kill("s1-1")
    got = [answer(db, "ALTER TABLE t ADD n int"), answer(db, "CREATE INDEX CONCURRENTLY ON t (k)")]
    if not CONTROL:
        c.start("s1-1")
    c.split("g", "t", "s1")
    got += [answer(db, "ALTER TABLE t ADD m int"), answer(db, "INSERT INTO t VALUES (1, 2, 3)")]
    verdict(got == ["ALTER TABLE", "CREATE INDEX", "ALTER TABLE", "INSERT 0 1"], f"the statements got {got}")
