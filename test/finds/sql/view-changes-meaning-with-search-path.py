#!/usr/bin/python3
"""A view that spans stores and compares an extension's type with USING or IS DISTINCT FROM means the same under any search_path,
or is refused. The control keeps the extension's schema on the path."""
from pair import pair
from rig import CONTROL

SCHEMA = """
CREATE EXTENSION citext;
CREATE SCHEMA reports;
CREATE TABLE a_users (id int PRIMARY KEY, email citext);
CREATE TABLE b_optouts (email citext PRIMARY KEY);
INSERT INTO a_users VALUES (1, 'Ann@example.org'), (2, 'bob@example.org');
INSERT INTO b_optouts VALUES ('ann@example.org');
"""
VIEWS = """
CREATE VIEW reports.may_be_mailed AS SELECT u.id FROM a_users u LEFT JOIN b_optouts o USING (email) WHERE o.email IS NULL;
CREATE VIEW reports.opted_out AS SELECT u.id FROM a_users u JOIN b_optouts o ON o.email IS NOT DISTINCT FROM u.email;
"""

with pair(SCHEMA) as p:
    p.both(VIEWS)  # after the move, which has a fault of its own with such views
    p.both("SET search_path = reports" + (", public" if CONTROL else ""))
    p.compare("SELECT * FROM may_be_mailed ORDER BY id")
    p.compare("SELECT * FROM opted_out ORDER BY id")
    p.finish()
