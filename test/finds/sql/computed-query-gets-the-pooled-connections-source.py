#!/usr/bin/python3
"""Dynamic SQL that is put together from pieces gets the pooled connection's source and reset_val of pg_settings, with no error.

Breaks the rule of one PostgreSQL's answer. Cause: the router refuses it only if one string names both the view and the column, or the code itself does.
CONTROL=1 passes another column."""
# Expected to fail.
from pair import REFUSED, pair
from rig import CONTROL, answer, connect

with pair("""CREATE FUNCTION ask(col text) RETURNS text LANGUAGE plpgsql AS $$ DECLARE result text; BEGIN
    EXECUTE format('SELECT %I FROM pg_settings WHERE name = %L', col, 'work_mem') INTO result; RETURN result; END $$""", s1="", s2="") as p:
    column = "setting" if CONTROL else "reset_val"
    got, expected = (answer(connect(dsn, options="-c work_mem=7MB"), f"SELECT ask('{column}')") for dsn in p.dsns)
    if got != REFUSED:
        p.judge(column, expected, got)
    p.finish()
