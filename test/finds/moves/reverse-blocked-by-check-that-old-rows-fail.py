#!/usr/bin/python3
"""A flipped group can be reversed after a domain has got a check that is NOT VALID, and an old row that fails it is updated. CONTROL=1
leaves the ALTER out.
"""
import pathlib
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent))
from common import run
from rig import CONTROL, answer, cluster, connect, verdict

with cluster("shared,s1", nodes=1, routers=1) as c:
    db = connect(c.routers()[0])
    db.execute("CREATE DOMAIN email AS text")
    db.execute("CREATE TABLE users (id int PRIMARY KEY, address email, logins int)")
    db.execute("INSERT INTO users VALUES (1, 'none', 0)")
    c.split("g", "users", "s1", finish=False)
    if not CONTROL:
        answer(db, "ALTER DOMAIN email ADD CHECK (VALUE LIKE '%@%') NOT VALID")
    db.execute("UPDATE users SET logins = logins + 1")
    back = run(c, "reverse", "g")
    verdict(back, f"expected the reversal to succeed; it {'did' if back else 'was refused'}")
