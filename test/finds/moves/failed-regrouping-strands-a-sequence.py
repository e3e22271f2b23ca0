#!/usr/bin/python3
"""Declaring the groups as they were undoes a `group apply --move` that was refused, and the group can move.

Two tables of a moved group share a sequence, and the declaration divides them. CONTROL=1 leaves --move out.
"""
import pathlib
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from rig import CONTROL, cluster, connect, verdict

with cluster(nodes=1, routers=1) as c:
    connect(c.routers()[0]).execute("CREATE TABLE a (id serial PRIMARY KEY); CREATE TABLE b (LIKE a INCLUDING ALL)")
    c.split("g", "a,b", "s1")
    whole, divided = c.dir / "whole.yaml", c.dir / "divided.yaml"
    whole.write_text("version: 1\ngroups:\n  - {name: g, owner: g, tables: [a, b]}\n")
    divided.write_text("version: 1\ngroups:\n  - {name: g, owner: g, tables: [a]}\n  - {name: h, owner: h, tables: [b]}\n")
    print("dividing:", c("group", "apply", divided, *([] if CONTROL else ["--move"]), check=False).returncode)
    c("group", "apply", whole, "--move")
    print(c("group", "list").stdout)
    move = c("move", "g", "--to", "shared", check=False)
    verdict(move.returncode == 0, f"move: {move.returncode} {move.stderr[-350:] if move.returncode else ''}")
