#!/usr/bin/python3
"""A flipped group can be reversed after a column is added to a table whose row type a table with no key keeps. CONTROL=1 leaves the ALTER
out.
"""
import pathlib
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent))
from common import run
from rig import CONTROL, answer, cluster, connect, verdict

with cluster("shared,s1", nodes=1, routers=1) as c:
    db = connect(c.routers()[0])
    db.execute("CREATE TABLE items (id int PRIMARY KEY, price int)")
    db.execute("CREATE TABLE items_history (was items, changed timestamptz DEFAULT now())")
    db.execute("INSERT INTO items VALUES (1, 10)")
    c.split("g", "items,items_history", "s1", finish=False)
    db.execute("BEGIN")
    db.execute("INSERT INTO items_history SELECT items FROM items")
    if not CONTROL:
        answer(db, "ALTER TABLE items ADD COLUMN colour text")
    db.execute("COMMIT")
    back = run(c, "reverse", "g")
    if not back:
        run(c, "verify", "g", "--repair")
        back = run(c, "reverse", "g")
    verdict(back, f"expected the reversal to succeed; it {'did' if back else 'failed, also after verify --repair'}")
