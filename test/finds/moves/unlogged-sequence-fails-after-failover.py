#!/usr/bin/python3
"""After a failover, a recently created unlogged sequence fails until the new primary has finished a checkpoint. CONTROL=1 makes it a
logged one.
"""
import pathlib
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from rig import CONTROL, answer, cluster, connect, verdict

with cluster("shared", routers=1) as c:
    dsn = c.routers()[0]
    db = connect(dsn)
    db.execute("CREATE TABLE ballast AS SELECT n, repeat('x', 500) FROM generate_series(1, 200000) n")  # so that the checkpoint takes a while
    db.execute(f"CREATE {'' if CONTROL else 'UNLOGGED'} SEQUENCE ids")
    c.kill(c.primary("shared")["name"])
    for _ in range(60):
        if (got := answer(db, "SELECT nextval('ids')")) not in ("ERROR 40001", "ERROR 08007", "ERROR 57P03"):
            break
    verdict(isinstance(got, list), f"expected a value, got {got}")
