#!/usr/bin/python3
"""A row's defaults are evaluated in the order of its columns, so a number made from its serial id has that id (T1, S15).

The control's transaction stays in one store, and is not rewritten.
"""
from pair import pair
from rig import CONTROL

SCHEMA = """CREATE TABLE a_runs (id int);
CREATE TABLE b_invoices (id serial, customer int, number text DEFAULT to_char(now(), 'YYYY-') || currval('b_invoices_id_seq'))"""

with pair(SCHEMA) as p:
    statements = ["INSERT INTO b_invoices (customer) VALUES (1)", "INSERT INTO b_invoices (customer) VALUES (2), (3)", "INSERT INTO b_invoices (customer) SELECT 4 LIMIT 1"]
    for sql in statements if CONTROL else ["BEGIN", "INSERT INTO a_runs VALUES (1)", *statements, "COMMIT"]:
        p.compare(sql)
    p.compare("SELECT id, number FROM b_invoices ORDER BY id")
    p.finish()
