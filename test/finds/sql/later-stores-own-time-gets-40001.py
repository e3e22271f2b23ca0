#!/usr/bin/python3
# Expected to fail.
"""A transaction reads now() in the first store, and then a moved view whose keyword no store replaces. It gets 40001 once."""
from pair import pair

with pair("CREATE TABLE t (at timestamptz); CREATE TABLE a_t AS SELECT 1; CREATE VIEW exact AS SELECT CURRENT_TIMESTAMP(6) AS at FROM a_t", s2="") as p:
    p.both("BEGIN; INSERT INTO t VALUES (now())")
    p.compare("SELECT at = now() FROM exact", may_refuse=False)
    p.compare("SELECT at = now() FROM t", may_refuse=False)
    p.finish()
