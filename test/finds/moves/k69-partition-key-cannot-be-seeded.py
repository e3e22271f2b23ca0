#!/usr/bin/python3
"""A store can be seeded with a partition key that joins a text function's result to a column."""
import pathlib
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent))
from common import run
from rig import CONTROL, cluster, connect, verdict

with cluster("shared,s1", nodes=1, routers=1) as c:
    db = connect(c.routers()[0])
    db.execute("CREATE FUNCTION prefix(text) RETURNS text IMMUTABLE LANGUAGE sql AS 'SELECT upper($1)'")
    db.execute(f"CREATE TABLE other (code text) PARTITION BY LIST (({'upper' if CONTROL else 'prefix'}('eu') || code))")
    db.execute("CREATE TABLE orders (id int PRIMARY KEY)")
    c("group", "create", "g", "--owner", "g", "--tables", "orders")
    moved = run(c, "move", "g", "--to", "s1")
    verdict(moved, f"expected the move of an unrelated table to succeed; it {'did' if moved else 'failed'}")
