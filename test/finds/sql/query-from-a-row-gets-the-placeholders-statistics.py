#!/usr/bin/python3
"""A function runs the queries that a table holds. One that reads reltuples of a moved table is answered from the placeholder, with no error.

Breaks the rule of one PostgreSQL's answer. Cause: no router sees that text, and no function gives those columns, which the store could have refuse.
CONTROL=1 leaves the table in the first store."""
# Expected to fail.
from pair import pair
from rig import CONTROL

T = "events" if CONTROL else "a_events"
with pair(f"""CREATE TABLE a_other (id int PRIMARY KEY); CREATE TABLE {T} (id int PRIMARY KEY);
    CREATE TABLE questions (query text); INSERT INTO questions VALUES ($$SELECT reltuples FROM pg_class WHERE relname = '{T}'$$);
    CREATE FUNCTION ask() RETURNS text LANGUAGE plpgsql AS $$ DECLARE result text; BEGIN EXECUTE (TABLE questions) INTO result; RETURN result; END $$""", s2="") as p:
    for sql in f"INSERT INTO {T} SELECT generate_series(1, 1000)", f"ANALYZE {T}":
        p.both(sql)
    p.compare("SELECT ask()")
    p.finish()
