#!/usr/bin/python3
"""A move changes no stored value: xml keeps its declaration, and a tsquery its brackets. CONTROL=1 leaves the flip out."""
import pathlib
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent))
from common import run
from rig import CONTROL, answer, cluster, connect, verdict

QUERIES = ["SELECT xmlserialize(DOCUMENT body AS text) FROM invoices", "SELECT id FROM searches WHERE query = 'a & (b & c)'"]

with cluster("shared,s1", nodes=1, routers=1) as c:
    db = connect(c.routers()[0])
    db.execute("CREATE TABLE invoices (id int PRIMARY KEY, body xml)")
    db.execute("INSERT INTO invoices VALUES (1, %s)", ['<?xml version="1.0" encoding="UTF-8"?>\n<invoice/>'])
    db.execute("CREATE DOMAIN positive AS int CHECK (VALUE > 0)")  # so that its table's rows travel as text
    db.execute("CREATE TABLE searches (id positive PRIMARY KEY, query tsquery)")
    db.execute("INSERT INTO searches VALUES (1, 'a & (b & c)')")
    expected = [answer(db, sql) for sql in QUERIES]
    c("group", "create", "g", "--owner", "g", "--tables", "invoices,searches")
    if run(c, "move", "g", "--to", "s1") and run(c, "verify", "g") and not CONTROL and run(c, "flip", "g"):
        run(c, "finish", "g", "--yes")
    got = [answer(db, sql) for sql in QUERIES]
    verdict(got == expected, f"before the move {expected}, after it {got}")
