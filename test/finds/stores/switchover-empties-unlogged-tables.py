#!/usr/bin/python3
"""A switchover is no crash, so it must keep an unlogged table's rows, or be refused beforehand. A placeholder for one holds nothing back."""
import pathlib
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from rig import answer, cluster, connect, verdict

with cluster("shared,s1", routers=1) as c:
    db = connect(c.routers()[0])
    db.execute("CREATE TABLE orders (id int PRIMARY KEY); CREATE UNLOGGED TABLE carts (id int PRIMARY KEY); INSERT INTO carts VALUES (1)")
    c.split("orders", "orders", "s1")
    c("switchover", "s1")
    before = c.primary("shared")["name"]
    refusal = c("switchover", "shared", check=False).stderr
    rows = answer(db, "TABLE carts")
    if rows != [(1,)] or "public.carts" not in refusal or c.primary("shared")["name"] != before:
        verdict(False, f"the table has {rows}, and the command said {refusal!r}")
    c("switchover", "shared", "--discard-unlogged")
    verdict([n["name"] != before for n in c.nodes("shared") if n["role"] == "primary"] == [True], "it was refused, and then done on request")
