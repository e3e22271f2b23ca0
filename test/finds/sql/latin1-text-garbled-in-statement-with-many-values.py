#!/usr/bin/python3
"""Under a client_encoding other than UTF8, the string constants of a statement that spans stores and has 100 or more values
are converted once. The control has 50 values."""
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
