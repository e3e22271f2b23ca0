#!/usr/bin/python3
"""With quote_all_identifiers on, a moved table's size and statistics are its empty placeholder's.

Promise: E9, T1. No fault is needed.
Cause: the owners' facts are matched by a name that one side prints with %I (sql/overlay/relation.go, and Owners in router/front/facts.go). CONTROL=1 leaves the setting off.
"""
from pair import pair
from rig import CONTROL

with pair("CREATE TABLE a_t (id int PRIMARY KEY); INSERT INTO a_t SELECT generate_series(1, 1000)", s2="") as p:
    p.both("ANALYZE a_t")
    p.both(f"SET quote_all_identifiers = {not CONTROL}")
    p.compare("SELECT pg_relation_size('a_t') > 0")
    p.compare("SELECT reltuples FROM pg_class WHERE relname = 'a_t'")
    p.compare("SELECT count(*) FROM pg_stats WHERE tablename = 'a_t'")
    p.finish()
