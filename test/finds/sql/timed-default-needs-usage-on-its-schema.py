#!/usr/bin/python3
"""A role that may insert into a table gets its defaults, with no USAGE on the schemas that those use (T1, S1).

The control's transaction stays in one store.
"""
from pair import pair
from rig import CONTROL

SCHEMA = """CREATE ROLE clerk; CREATE SCHEMA private; CREATE FUNCTION private.due(timestamptz) RETURNS date LANGUAGE sql STABLE AS 'SELECT $1::date + 30';
CREATE TABLE a_orders (id int); CREATE TABLE b_invoices (id int, due date DEFAULT private.due(now())); GRANT INSERT ON a_orders, b_invoices TO clerk"""

with pair(SCHEMA) as p:
    for change in "SELECT", "ALTER TABLE b_invoices ALTER due SET DEFAULT private.due(CURRENT_TIMESTAMP)":
        p.both(f"RESET ROLE; {change}; SET ROLE clerk")
        for sql in ["INSERT INTO b_invoices (id) VALUES (1)"] if CONTROL else ["BEGIN", "INSERT INTO a_orders VALUES (1)", "INSERT INTO b_invoices (id) VALUES (1)", "COMMIT"]:
            p.compare(sql)
    p.finish()
