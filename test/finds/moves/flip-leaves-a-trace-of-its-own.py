#!/usr/bin/python3
# Needs the newer PostgreSQL.
"""A flip leaves nothing that is taken for DDL behind the routers' backs, which would give statements between stores 40001. CONTROL=1 changes nothing."""
import pathlib
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from rig import answer, cluster, connect, verdict

with cluster("shared,s1", nodes=1, routers=1) as c:
    connect(c.routers()[0]).execute("CREATE TABLE t (k serial PRIMARY KEY)")
    c.split("g", "t", "s1", finish=False)
    got = [answer(connect(c.primary(name)["dsn"]), "SELECT object FROM cleave.traces('{}', '{}', NULL) UNION SELECT object FROM cleave.strays") for name in ("shared", "s1")]
    verdict(got == [[], []], f"expected no traces, got {got}")
