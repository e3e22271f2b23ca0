#!/usr/bin/python3
"""A client that bypasses the routers, and calls setval in a store that the sequence has left, is refused. CONTROL=1
leaves the move out.
"""
import pathlib
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from rig import CONTROL, answer, cluster, connect, verdict

with cluster("shared,s1", nodes=1, routers=1) as c:
    db = connect(c.routers()[0])
    db.execute("CREATE TABLE t (k serial)")
    if not CONTROL:
        c.split("g", "t", "s1")
    done = answer(connect(c.primary("shared")["dsn"]), "SELECT setval('t_k_seq', 500)")
    got = answer(db, "INSERT INTO t DEFAULT VALUES RETURNING k")
    verdict(done != [(500,)] or got == [(501,)], f"setval gave {done}, and the next id was {got}")
