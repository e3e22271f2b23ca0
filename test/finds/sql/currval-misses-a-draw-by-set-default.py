#!/usr/bin/python3
"""currval and lastval miss an id that ON DELETE SET DEFAULT has drawn.

Breaks T1. Cause: `actNatively` (sql/analyze) takes SET DEFAULT for a plain update of the child, and never looks at the column's default.
CONTROL=1 sets the default by an UPDATE.
"""
from pair import pair
from rig import CONTROL

SCHEMA = """CREATE TABLE agents (id int PRIMARY KEY); INSERT INTO agents SELECT generate_series(1, 9); CREATE SEQUENCE rota;
    CREATE TABLE tickets (agent int DEFAULT nextval('rota') REFERENCES agents ON DELETE SET DEFAULT); INSERT INTO tickets VALUES (9)"""

with pair(SCHEMA, s1="", s2="") as p:
    p.compare("SELECT nextval('rota')")
    p.compare("UPDATE tickets SET agent = DEFAULT" if CONTROL else "DELETE FROM agents WHERE id = 9")
    p.compare("SELECT currval('rota'), lastval()")
    p.finish()
