#!/usr/bin/python3
# Expected to fail.
"""Rows are lost at a flip, with no fault, after an UPDATE changes the case of many keys in a table whose key is a case-insensitive unique index
on an ordinary text column. The flip succeeds, and `finish` then empties the only copy that has them. Breaks P1 and V2.

Cause: cleave.layout (store/schema/40_capture.sql) calls a key `exact` by its column's collation, though the relay matches it by its index's. So
table.update (move/replicate/inplace.go) takes the new key's row for an update of the old one, and leaves the key as it was. The piece that has the
old key then deletes that row. CONTROL=1 gives the column the same collation as the index.
"""
import pathlib
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent))
from movekit import run
from rig import CONTROL, answer, cluster, connect, verdict

ROWS = 20_000
DIGEST = """SELECT count(*), count(*) FILTER (WHERE code COLLATE "C" = upper(code COLLATE "C")), sum(worth) FROM coupons"""

with cluster("shared,s1", nodes=1, routers=1) as c:
    db = connect(c.routers()[0])
    db.execute("CREATE COLLATION any_case (provider = icu, locale = 'und-u-ks-level2', deterministic = false)")
    db.execute(f"CREATE TABLE coupons (code text {'COLLATE any_case' * CONTROL} NOT NULL, worth int); CREATE UNIQUE INDEX ON coupons (code COLLATE any_case)")
    db.execute(f"INSERT INTO coupons SELECT 'save' || n, n FROM generate_series(100001, {100000 + ROWS}) n")
    c("group", "create", "g", "--owner", "g", "--tables", "coupons")
    if not run(c, "move", "g", "--to", "s1"):
        verdict(True, "the move was refused")
    db.execute("""UPDATE coupons SET code = upper(code COLLATE "C")""")
    expected = answer(db, DIGEST)
    if run(c, "flip", "g"):
        run(c, "finish", "g", "--yes")
    got = answer(db, DIGEST)
    verdict(got == expected, f"expected (rows, rows in upper case, sum) {expected}, got {got}")
