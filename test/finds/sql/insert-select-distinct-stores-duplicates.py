#!/usr/bin/python3
"""INSERT ... SELECT stores the rows of its query, whatever the table's defaults are (T1, S23).

The control's transactions stay in one store, and are not rewritten.
"""
from pair import pair
from rig import CONTROL

SCHEMA = """CREATE TABLE a_runs (id int); CREATE TABLE b_orders (customer int, timezone text); INSERT INTO b_orders VALUES (1, 'z'), (1, 'z'), (2, 'a');
CREATE SEQUENCE b_numbers; CREATE TABLE b_invoices (customer int, number text DEFAULT to_char(now(), 'YYYY-') || nextval('b_numbers'));
CREATE TABLE b_mails (customer int, at timestamp DEFAULT timezone('utc', now()));
CREATE TABLE orders AS TABLE b_orders; CREATE SEQUENCE numbers; CREATE TABLE mails (LIKE b_mails INCLUDING ALL);
CREATE TABLE invoices (customer int, number text DEFAULT to_char(now(), 'YYYY-') || nextval('numbers'));"""
KEYWORDS = """ALTER TABLE b_invoices ALTER number SET DEFAULT to_char(CURRENT_DATE, 'YYYY-') || nextval('b_numbers');
ALTER TABLE b_mails ALTER at SET DEFAULT timezone('utc', CURRENT_TIMESTAMP);"""

with pair(SCHEMA) as p:
    for change in "SELECT", KEYWORDS + KEYWORDS.replace("b_", ""):
        p.both(change)
        for sql, check in [
            ("INSERT INTO b_invoices (customer) SELECT DISTINCT customer FROM b_orders", "SELECT customer FROM b_invoices ORDER BY 1"),
            ("INSERT INTO b_mails (customer) SELECT customer FROM b_orders ORDER BY timezone LIMIT 1", "SELECT customer FROM b_mails"),
            ("INSERT INTO b_mails VALUES ((ROW(3, NULL)::b_mails).*)", "SELECT count(*) FROM b_mails WHERE customer = 3"),
        ]:
            for step in ([] if CONTROL else ["BEGIN", "INSERT INTO a_runs VALUES (1)"]) + [sql] + ([] if CONTROL else ["COMMIT"]) + [check]:
                p.compare(step)
            for step in ["BEGIN", "INSERT INTO a_runs VALUES (1)", sql, "COMMIT", check]:  # the same in the first store
                p.compare(step.replace("b_", ""))
    p.finish()
