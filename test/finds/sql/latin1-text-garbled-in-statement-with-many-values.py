#!/usr/bin/python3
# Expected to fail.
"""Under a client_encoding other than UTF8, a statement that spans stores and has 100 or more values has its string
constants converted twice. An UPDATE stores mojibake, a filter misses its rows, and a DELETE ... NOT IN removes the row that it
was to keep. Breaks T1, Q10 and S21. The control has 50 values."""
from pair import pair
from rig import CONTROL

SCHEMA = """
CREATE TABLE a_people (id int PRIMARY KEY, name text);
CREATE TABLE b_accounts (id int PRIMARY KEY);
INSERT INTO a_people VALUES (1, U&'Jos\\00e9'), (2, 'Bob');
INSERT INTO b_accounts VALUES (1), (2);
"""
IDS = ", ".join(str(i) for i in range(50 if CONTROL else 120))

with pair(SCHEMA) as p:
    p.both("SET client_encoding = 'LATIN1'")
    p.compare(f"SELECT id FROM a_people JOIN b_accounts USING (id) WHERE name = 'José' AND id IN ({IDS})")
    p.compare(f"UPDATE a_people p SET name = 'Zoë' FROM b_accounts a WHERE a.id = p.id AND p.name = 'Bob' AND a.id IN ({IDS})")
    p.compare("SELECT * FROM a_people ORDER BY id")
    p.compare(f"DELETE FROM a_people p USING b_accounts a WHERE a.id = p.id AND p.name NOT IN ('José', 'Zoë') AND a.id IN ({IDS})")
    p.compare("SELECT * FROM a_people ORDER BY id")
    p.finish()
