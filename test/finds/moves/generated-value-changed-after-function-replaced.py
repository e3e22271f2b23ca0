#!/usr/bin/python3
"""A stored generated value survives a flip, if its function is replaced while the group follows and another column of the row is then
updated. CONTROL=1 leaves the function alone.
"""
import pathlib
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent))
from common import run
from rig import CONTROL, answer, cluster, connect, verdict

ROWS = "SELECT * FROM invoices ORDER BY 1"
VAT = "CREATE OR REPLACE FUNCTION vat(net int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT net * {} / 100'"

with cluster("shared,s1", nodes=1, routers=1) as c:
    db = connect(c.routers()[0])
    db.execute(VAT.format(20))
    db.execute("CREATE TABLE invoices (id int PRIMARY KEY, net int, state text, tax int GENERATED ALWAYS AS (vat(net)) STORED)")
    db.execute("INSERT INTO invoices VALUES (1, 100, 'open')")
    c("group", "create", "g", "--owner", "g", "--tables", "invoices")
    c("move", "g", "--to", "s1")
    if not CONTROL:
        answer(db, VAT.format(25))
    db.execute("UPDATE invoices SET state = 'paid'")
    expected = answer(db, ROWS)
    if run(c, "flip", "g"):
        run(c, "finish", "g", "--yes")
    got = answer(db, ROWS)
    verdict(got == expected, f"before the flip {expected}, after it {got}")
