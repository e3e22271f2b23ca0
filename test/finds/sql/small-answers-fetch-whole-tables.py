#!/usr/bin/python3
"""Some statements with small answers fetch a whole table of another store, and fail with 54000 if that has over 128 MiB:
LIMIT beside FOR UPDATE, LIMIT on UNION ALL, and NOT IN. The control moves nothing."""
from pair import pair
from rig import CONTROL

SCHEMA = """
CREATE TABLE a_pages (id int PRIMARY KEY, body text);
CREATE TABLE notes (id int PRIMARY KEY, body text);
INSERT INTO a_pages SELECT g, repeat(g::text, 500000) FROM generate_series(100, 199) g;
INSERT INTO notes SELECT g, repeat(g::text, 500000) FROM generate_series(100, 199) g;
ANALYZE;
"""

with pair(SCHEMA, s1="" if CONTROL else "a_*", s2="") as p:
    p.compare("SELECT length(p.body) FROM notes n JOIN a_pages p USING (id) ORDER BY n.id LIMIT 1 FOR UPDATE OF n", may_refuse=False)
    p.compare("SELECT length(body) FROM (TABLE notes UNION ALL TABLE a_pages ORDER BY id LIMIT 1) u", may_refuse=False)
    p.compare("SELECT id FROM notes WHERE id = 100 AND body NOT IN (SELECT body FROM a_pages) FOR UPDATE", may_refuse=False)
    p.finish()
