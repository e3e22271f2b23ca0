#!/usr/bin/python3
"""To remove cleave, every group must be in the first store, also one whose tables have been dropped elsewhere. Its check lists none of cleave's own functions."""
import pathlib
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from rig import cluster, connect, verdict

with cluster(nodes=1, routers=1) as c:
    db = connect(c.routers()[0])
    db.execute("CREATE TABLE orders (id serial PRIMARY KEY)")
    c.split("orders", "orders", "s1")
    db.execute("DROP TABLE orders")
    if "cleave_" in (report := c("check", "orders", "--to", "shared", "--all").stdout):
        verdict(False, report)
    for step in (("move", "orders", "--to", "shared"), ("flip", "orders"), ("finish", "orders", "--yes")):
        if (done := c(*step, check=False)).returncode:
            verdict(False, done.stderr)
    left = connect(c.primary("shared")["dsn"]).execute("SELECT * FROM cleave.authority WHERE state <> 'owner' OR peer <> ''").fetchall()
    verdict(not left, f"the groups that the first store lacks: {left}")
