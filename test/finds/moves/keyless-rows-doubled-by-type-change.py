#!/usr/bin/python3
"""A table with no key has the same rows after a flip, if one migration changes some rows and then turns a timestamp column into
timestamptz. CONTROL=1 leaves the ALTER out.
"""
import pathlib
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent))
from common import run
from rig import CONTROL, answer, cluster, connect, verdict

ROWS = "SELECT account, amount FROM ledger ORDER BY 1, 2"

with cluster("shared,s1", nodes=1, routers=1) as c:
    db = connect(c.routers()[0])
    db.execute("SET TimeZone = 'UTC'")
    db.execute("CREATE TABLE ledger (account text, amount int, booked timestamp)")
    db.execute("INSERT INTO ledger VALUES ('ann', 10, '2026-01-01'), ('bob', 20, '2026-01-02'), ('test', 30, '2026-01-03')")
    c("group", "create", "g", "--owner", "g", "--tables", "ledger")
    c("move", "g", "--to", "s1")
    db.execute("BEGIN")
    db.execute("DELETE FROM ledger WHERE account = 'test'")
    db.execute("UPDATE ledger SET amount = 11 WHERE account = 'ann'")
    if not CONTROL:
        answer(db, "ALTER TABLE ledger ALTER booked TYPE timestamptz")
    db.execute("COMMIT")
    expected = answer(db, ROWS)
    if run(c, "flip", "g"):
        run(c, "finish", "g", "--yes")
    got = answer(db, ROWS)
    verdict(got == expected, f"before the flip {expected}, after it {got}")
