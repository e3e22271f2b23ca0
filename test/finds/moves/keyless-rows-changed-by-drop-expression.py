#!/usr/bin/python3
"""A table with no key has the same rows after a flip, if one migration changes some rows and then makes a generated column a plain one.
CONTROL=1 leaves the ALTER out.
"""
import pathlib
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent))
from common import run
from rig import CONTROL, answer, cluster, connect, verdict

ROWS = "SELECT * FROM lines ORDER BY 1"

with cluster("shared,s1", nodes=1, routers=1) as c:
    db = connect(c.routers()[0])
    db.execute("CREATE TABLE lines (net int, gross int GENERATED ALWAYS AS (net * 2) STORED)")
    db.execute("INSERT INTO lines VALUES (1), (2)")
    c("group", "create", "g", "--owner", "g", "--tables", "lines")
    c("move", "g", "--to", "s1")
    db.execute("BEGIN")
    db.execute("INSERT INTO lines VALUES (3)")
    db.execute("DELETE FROM lines WHERE net = 1")
    if not CONTROL:
        answer(db, "ALTER TABLE lines ALTER gross DROP EXPRESSION")
    db.execute("COMMIT")
    expected = answer(db, ROWS)
    if run(c, "flip", "g"):
        run(c, "finish", "g", "--yes")
    got = answer(db, ROWS)
    verdict(got == expected, f"before the flip {expected}, after it {got}")
