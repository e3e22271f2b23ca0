#!/usr/bin/python3
# Expected to fail.
"""A checkout inserts into a table that has a column of a type with no binary form, such as isbn13 or ean13 of the extension isn, and leaves that
column null. In a sale the insert is answered, and every COMMIT then gets 40001, however often it is tried. No fault, and no move. Breaks B3 and C1.

A null of any type counts as portable (insertedRow in hot/shape/insert.go), and Spec.Columns lists every column. But PostgreSQL looks up a
type's receive function even for a null, in the batch's binary COPY (copyRows in hot/batch/share.go) and in a binary parameter
(insertSQL in in_order.go, and insertQuery in router/deferral/flush.go).

CONTROL=1 sends no crowd, so no table is hot.
"""
from typing import Any

from crowd import SELL, STOCK, heat, run
from rig import CONTROL, cluster, connect, plain, verdict

SCHEMA = STOCK + "CREATE EXTENSION isn; CREATE TABLE lines (n int, barcode ean13)"
CASES = [["BEGIN", SELL, "INSERT INTO lines (n) VALUES (1)", "COMMIT"],
         ["BEGIN", SELL, "INSERT INTO lines VALUES (2, NULL)", "SELECT count(*) > 0 FROM stock", "COMMIT"]]
TRIES = 10


def with_retries(dsn: str, statements: list[str]) -> list[Any]:
    for _ in range(TRIES):
        if "ERROR 40001" not in (answers := run(dsn, statements)):
            break
    return answers[2:]


with cluster("shared", nodes=1, routers=1) as c, plain() as reference:
    router = c.routers()[0]
    for dsn in (router, reference):
        connect(dsn).execute(SCHEMA)
    if not CONTROL:
        heat(router)
    got, expected = ([with_retries(dsn, case) for case in CASES] for dsn in (router, reference))
    verdict(got == expected, f"expected {expected}, got {got} in the last of up to {TRIES} tries")
