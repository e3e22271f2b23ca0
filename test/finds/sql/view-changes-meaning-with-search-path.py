#!/usr/bin/python3
# Expected to fail.
"""A view that spans stores and compares an extension's type with USING, IS DISTINCT FROM, NULLIF or a simple CASE is parsed
again under the caller's search_path. If that lacks the extension's schema, citext is compared as text and rows go missing.
PostgreSQL fixes a view's operators when it is created. Breaks T1 and Q2. The control keeps that schema on the path."""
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
