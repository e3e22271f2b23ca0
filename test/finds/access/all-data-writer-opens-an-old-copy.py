#!/usr/bin/python3
"""A member of pg_write_all_data can set a group's epoch by the helper of setval, on a direct connection. The old copy must
still take no write. CONTROL=1 calls setval itself."""
import pathlib
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from rig import CONTROL, cluster, verdict
from roles import PASSWORD, everywhere, outcome

with cluster("shared,s1", nodes=1, routers=1) as c:
    everywhere(c.routers(), f"CREATE ROLE loader LOGIN PASSWORD '{PASSWORD}' IN ROLE pg_write_all_data; CREATE TABLE t (k int)")
    c.split("g", "t", "s1")
    old = c.primary("shared")["dsn"]
    got = [outcome(old, "loader", f"SELECT {'' if CONTROL else 'cleave_'}setval('cleave.epoch_1', {epoch}); INSERT INTO t VALUES (1)") for epoch in (1, 2)]
    verdict(got == ["ERROR CL001"] * 2 or CONTROL and got == ["ERROR 42501"] * 2, f"expected the old store to refuse the inserts, got {got}")
