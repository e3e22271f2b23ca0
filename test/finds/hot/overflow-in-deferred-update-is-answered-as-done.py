#!/usr/bin/python3
"""A deferred update whose new value does not fit its column fails at the statement, with PostgreSQL's error."""
from crowd import STOCK, compare

SCHEMA = STOCK + """ALTER TABLE stock ADD sold smallint DEFAULT 32000, ADD takings numeric(6,2) DEFAULT 9990, ADD note varchar(5), ADD packs int DEFAULT 0"""


def checkout(assignment: str) -> list[str]:
    return ["BEGIN", f"UPDATE stock SET qty = qty - 1, {assignment} WHERE id = 1", "COMMIT"] * 2


compare(SCHEMA, {
    "a smallint overflows": checkout("sold = sold + 1000"),
    "a numeric overflows": checkout("takings = takings + 19.99"),
    "a text is too long": checkout("note = coalesce(note, 'gift wrap')"),
    "a division by zero": checkout("packs = qty / packs"),
})
