#!/usr/bin/python3
"""A call of pg_notify that PostgreSQL rejects is rejected also where a router would hold its notification."""
from pair import pair

SCHEMA = """CREATE TABLE a_jobs (id int);
CREATE FUNCTION wake() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN NOTIFY jobs; RETURN NULL; END $$;
CREATE TRIGGER wake AFTER INSERT ON a_jobs EXECUTE FUNCTION wake()"""

with pair(SCHEMA, s2="") as p:
    for sql in ("SELECT pg_notify('cache', 'x') FILTER (WHERE false)", "SELECT pg_notify(DISTINCT 'cache', 'x')"):
        p.both("BEGIN")
        p.compare(sql)
        p.both("ROLLBACK")
    p.finish()
