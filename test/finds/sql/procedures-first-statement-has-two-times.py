#!/usr/bin/python3
"""A simple query calls a procedure that commits. Its statement_timestamp() is its first transaction's now(), from start to end."""
from pair import pair

SCHEMA = """CREATE TABLE @ (n serial, at timestamptz DEFAULT statement_timestamp(), began timestamptz DEFAULT now());
    CREATE PROCEDURE @_note(d int) LANGUAGE plpgsql AS 'BEGIN INSERT INTO @ DEFAULT VALUES; COMMIT; INSERT INTO @ DEFAULT VALUES; d := 1 / d; END';"""
CALLS = "CALL @_note(1)", "CALL @_note(1)", "DO 'BEGIN INSERT INTO @ DEFAULT VALUES; COMMIT; END'", "CALL @_note('x')", "CALL @_note(0)"

with pair(SCHEMA.replace("@", "log") + SCHEMA.replace("@", "a_log"), s2="") as p:
    for table in "log", "a_log":
        for sql in *CALLS, "SELECT at = began, rank() OVER (ORDER BY at) FROM @ ORDER BY n":
            p.compare(sql.replace("@", table), may_refuse=False)
    p.finish()
