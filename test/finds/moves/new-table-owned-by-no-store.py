#!/usr/bin/python3
"""A table that is made by LIKE while its model moves between two later stores can be read and written. CONTROL=1 makes it before the
second move.
"""
import pathlib
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from rig import CONTROL, answer, cluster, connect, verdict

CREATE = "CREATE TABLE orders_new (LIKE orders INCLUDING ALL)"

with cluster("shared,s1,s2", nodes=1, routers=1) as c:
    db = connect(c.routers()[0])
    db.execute("CREATE TABLE orders (id serial PRIMARY KEY, total int)")
    c.split("g", "orders", "s1")
    made = answer(db, CREATE) if CONTROL else None
    c("move", "g", "--to", "s2")
    made = made or answer(db, CREATE)
    c("flip", "g")
    c("finish", "g", "--yes")
    if made == "ERROR 0A000":
        verdict(True, "the CREATE was refused")
    got = [answer(db, "INSERT INTO orders_new (total) VALUES (5)"), answer(db, "SELECT total FROM orders_new")]
    verdict(got == ["INSERT 0 1", [(5,)]], f"after the finish, expected ['INSERT 0 1', [(5,)]], got {got}")
