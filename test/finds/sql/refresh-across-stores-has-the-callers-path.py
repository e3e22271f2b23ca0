#!/usr/bin/python3
"""A REFRESH that reads another store has the search_path that PostgreSQL 17 gives it, and fails beside its session's open cursor on the view."""
# Needs the newer PostgreSQL.
from pair import pair

SCHEMA = """CREATE TABLE a_t (id int); INSERT INTO a_t VALUES (1); CREATE TABLE near (id int); INSERT INTO near VALUES (1);
CREATE FUNCTION path_now() RETURNS text STABLE LANGUAGE sql AS $$ SELECT current_setting('search_path') $$;
CREATE MATERIALIZED VIEW m AS SELECT id, path_now() FROM a_t JOIN near USING (id); CREATE UNIQUE INDEX ON m (id)"""
REFRESH = "REFRESH MATERIALIZED VIEW CONCURRENTLY m"

with pair(SCHEMA, s2="") as p:
    for sql in ("REFRESH MATERIALIZED VIEW m", "TABLE m", "BEGIN", REFRESH, "SELECT *, path_now() FROM m", "DECLARE c CURSOR FOR TABLE m", REFRESH, "ROLLBACK"):
        p.compare(sql, may_refuse=False)
    p.finish()
