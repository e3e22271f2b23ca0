#!/usr/bin/python3
"""A row whose key is the tsquery a & (b & c), which PostgreSQL prints as another value, survives a flip. CONTROL=1 groups the same words
from the left.
"""
import pathlib
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent))
from common import run
from rig import CONTROL, answer, cluster, connect, verdict

QUERY = "(red & wool) & scarf" if CONTROL else "red & (wool & scarf)"
ROWS = "SELECT customer, query::text FROM saved_searches"

with cluster("shared,s1", nodes=1, routers=1) as c:
    db = connect(c.routers()[0])
    db.execute("CREATE TABLE saved_searches (customer int, query tsquery, PRIMARY KEY (customer, query))")
    c("group", "create", "g", "--owner", "g", "--tables", "saved_searches")
    moving = run(c, "move", "g", "--to", "s1")
    db.execute("INSERT INTO saved_searches VALUES (1, to_tsquery('simple', %s))", [QUERY])
    expected = answer(db, ROWS)
    if moving and run(c, "flip", "g"):
        run(c, "finish", "g", "--yes")
    got = answer(db, ROWS)
    verdict(got == expected, f"before the flip {expected}, after it {got}")
