#!/usr/bin/python3
"""A SERIALIZABLE writer fails if a table that it has read has joined a group, been flipped and reversed, and left it again.
The relay's writes meet no predicate lock, so a write skew would go unseen.
"""
import pathlib
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from rig import answer, cluster, connect, verdict

with cluster(nodes=1, routers=1) as c:
    early, late = (connect(c.routers()[0]) for _ in range(2))
    early.execute("CREATE TABLE seats (id int PRIMARY KEY); CREATE TABLE holds (id int PRIMARY KEY); CREATE TABLE other (id int PRIMARY KEY)")
    early.execute("BEGIN ISOLATION LEVEL SERIALIZABLE; SELECT FROM seats")
    c("group", "create", "g", "--owner", "g", "--tables", "seats,holds")
    c("move", "g", "--to", "s1")
    c("flip", "g")
    late.execute("BEGIN ISOLATION LEVEL SERIALIZABLE; SELECT FROM holds; INSERT INTO seats VALUES (1); COMMIT")
    c("reverse", "g")
    c("abort", "g")
    c("group", "create", "g", "--owner", "g", "--tables", "holds", "--replace")
    got = answer(early, "INSERT INTO other VALUES (1); COMMIT")
    verdict(got == "ERROR 40001", f"a writer whose read the flips have put out of the store's sight got {got}")
