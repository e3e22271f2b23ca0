#!/usr/bin/python3
"""A migration locks a moved table, and then fills a new column in the first store with CURRENT_TIMESTAMP. It succeeds at its first try."""
from pair import pair

with pair("CREATE TABLE a_t AS SELECT 1 AS id; CREATE TABLE t AS SELECT 1 AS id", s2="") as p:
    for sql in "BEGIN; LOCK a_t", "ALTER TABLE t ADD at timestamptz DEFAULT CURRENT_TIMESTAMP", "SELECT at = now() FROM t JOIN a_t USING (id)", "COMMIT":
        p.compare(sql, may_refuse=False)
    p.finish()
