#!/usr/bin/python3
# Expected to fail.
"""A simple query calls a procedure that commits. Its first row has a statement_timestamp() that is microseconds after its now()."""
from pair import pair

SCHEMA = """CREATE TABLE log (at timestamptz DEFAULT statement_timestamp(), began timestamptz DEFAULT now());
    CREATE PROCEDURE note() LANGUAGE plpgsql AS 'BEGIN INSERT INTO log DEFAULT VALUES; COMMIT; END'"""

with pair(SCHEMA, s1="", s2="") as p:
    p.compare("CALL note()")
    p.compare("SELECT at = began FROM log")
    p.finish()
