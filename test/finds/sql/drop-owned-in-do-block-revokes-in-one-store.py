#!/usr/bin/python3
"""DROP OWNED BY inside a DO block reaches every store, also if it drops no object and only revokes.
The control sends DROP OWNED as a statement of its own."""
from pair import pair
from rig import CONTROL

SCHEMA = """
CREATE ROLE leaver;
CREATE TABLE a_salaries (id int PRIMARY KEY, amount int);
INSERT INTO a_salaries VALUES (1, 100);
GRANT SELECT, UPDATE ON a_salaries TO leaver;
"""
REVOKE = "DROP OWNED BY leaver" if CONTROL else "DO $$ BEGIN IF EXISTS (SELECT FROM pg_roles WHERE rolname = 'leaver') THEN DROP OWNED BY leaver; END IF; END $$"

with pair(SCHEMA, s2="") as p:
    p.compare(REVOKE)
    p.compare("SELECT has_table_privilege('leaver', 'a_salaries', 'SELECT')")
    p.both("SET ROLE leaver")
    p.compare("SELECT * FROM a_salaries")
    p.compare("UPDATE a_salaries SET amount = 999")
    p.both("RESET ROLE")
    p.compare("DROP ROLE leaver")
    p.finish()
