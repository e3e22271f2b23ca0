#!/usr/bin/python3
"""An UPDATE or DELETE that reads another store, and none of its own table's columns, is not held to that table's SELECT policies
and privileges, or is refused. The control writes the other store's value as a constant."""
from pair import pair
from rig import CONTROL

SCHEMA = """
CREATE ROLE clerk;
CREATE TABLE b_rates (rate int);
CREATE TABLE a_loans (id int PRIMARY KEY, officer name, rate int);
CREATE TABLE a_cache (id int PRIMARY KEY);
INSERT INTO b_rates VALUES (5);
INSERT INTO a_loans VALUES (1, 'clerk', 1), (2, 'other', 1);
INSERT INTO a_cache VALUES (1);
ALTER TABLE a_loans ENABLE ROW LEVEL SECURITY;
CREATE POLICY reads_own ON a_loans FOR SELECT USING (officer = current_user);
CREATE POLICY updates_all ON a_loans FOR UPDATE USING (true);
GRANT SELECT ON b_rates, a_loans TO clerk; GRANT UPDATE ON a_loans TO clerk; GRANT DELETE ON a_cache TO clerk;
"""
RATE = "5" if CONTROL else "(SELECT rate FROM b_rates)"

with pair(SCHEMA) as p:
    p.both("SET ROLE clerk")
    p.compare(f"UPDATE a_loans SET rate = {RATE}")
    p.compare(f"DELETE FROM a_cache WHERE {RATE} > 0")
    p.both("RESET ROLE")
    p.compare("SELECT * FROM a_loans ORDER BY id")
    p.finish()
