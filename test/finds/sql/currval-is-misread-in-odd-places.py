#!/usr/bin/python3
"""Only the built-in currval and lastval are answered for the session, wherever they stand, and their columns keep their names."""
from pair import pair

SCHEMA = """CREATE TABLE a_t (id serial PRIMARY KEY); CREATE SEQUENCE early START 10; CREATE SEQUENCE late START 20;
CREATE TABLE names AS SELECT 'late'::text AS relname; CREATE SCHEMA mine;
CREATE FUNCTION mine.currval(text) RETURNS int8 LANGUAGE sql AS 'SELECT -1::int8';
CREATE FUNCTION mine.lastval() RETURNS int8 LANGUAGE sql AS 'SELECT -2::int8';
CREATE FUNCTION lastval(text) RETURNS int8 LANGUAGE sql AS 'SELECT -3::int8'"""

with pair(SCHEMA, s2="") as p:
    for sql in ("SELECT nextval('early'), nextval('late'), lastval()", "INSERT INTO a_t DEFAULT VALUES"):
        p.both(sql)
    for sql in (
        "SELECT mine.currval('late'), mine.lastval(), lastval('late'), currval('late'), pg_catalog.lastval()",
        "SELECT * FROM currval('late'), lastval()", "SELECT n, currval.* FROM currval('a_t_id_seq') n, currval('early') WITH ORDINALITY",
        "SELECT * FROM ROWS FROM (lastval()) t (v), a_t",
        "SELECT CASE WHEN false THEN 0 ELSE lastval() END, CASE WHEN true THEN lastval() END, (SELECT currval('late'))",
        "SELECT (CASE WHEN false THEN 0 ELSE currval('late') END)::text COLLATE \"C\"",
        "SELECT currval((SELECT oid FROM pg_class WHERE relname = 'late'))",
        "SELECT CASE WHEN id > 0 THEN NULL ELSE now() END, now.* IS NULL AS lacks FROM a_t, now()",
    ):
        if p.compare(sql, may_refuse=False):
            p.judge(f"the columns of {sql}", *([c.name for c in conn.execute(sql).description] for conn in (p.theirs, p.ours)))
    by_row = ("SELECT currval(lower(relname)) FROM names", "SELECT currval(relname::regclass) FROM names",
              "SELECT currval((SELECT lower(n.relname) FROM pg_am LIMIT 1)) FROM names n")
    for sql in by_row:
        p.compare(sql)
    p.both("BEGIN; SELECT nextval('late')")
    for sql in by_row[:2]:
        p.compare(sql, may_refuse=False)
    p.both("ROLLBACK; SET search_path = public, mine")
    p.compare("SELECT currval('late'), currval('late'::regclass)")
    p.compare("SELECT currval('late'::regclass), pg_catalog.currval('late')", may_refuse=False)
    p.finish()
