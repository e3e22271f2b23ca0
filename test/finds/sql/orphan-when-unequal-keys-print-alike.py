#!/usr/bin/python3
"""A child is checked even if its key prints like that of a parent which the transaction has inserted, as char(3) 'a' does
beside text 'a  '. The control commits the parent first."""
from pair import pair
from rig import CONTROL

SCHEMA = """
CREATE TABLE b_codes (code text PRIMARY KEY);
CREATE TABLE a_coded (code char(3) REFERENCES b_codes);
CREATE TABLE b_rates (rate real PRIMARY KEY);
CREATE TABLE a_rated (rate double precision REFERENCES b_rates);
"""

with pair(SCHEMA) as p:
    for parent, child in (("INSERT INTO b_codes VALUES ('a  ')", "INSERT INTO a_coded VALUES ('a')"),
                          ("INSERT INTO b_rates VALUES (0.1)", "INSERT INTO a_rated VALUES (0.1)")):
        if CONTROL:
            p.both(parent)
        p.compare(child if CONTROL else f"{parent}; {child}")
    p.compare("SELECT * FROM a_coded c WHERE NOT EXISTS (SELECT FROM b_codes p WHERE p.code = c.code)")
    p.compare("SELECT * FROM a_rated c WHERE NOT EXISTS (SELECT FROM b_rates p WHERE p.rate = c.rate)")
    p.finish()
