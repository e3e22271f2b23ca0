#!/usr/bin/python3
"""A group's epoch is set in its old store, as a member of pg_write_all_data once could. The old copy must
still take no direct write. CONTROL=1 leaves the epoch alone."""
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
    got = []
    for epoch in (1, 2):
        everywhere([] if CONTROL else [old], f"SELECT cleave_setval('cleave.epoch_1', {epoch})")
        got.append(outcome(old, "loader", "INSERT INTO t VALUES (1)"))
    verdict(got == ["ERROR CL001"] * 2, f"expected the old store to refuse the inserts, got {got}")
