#!/usr/bin/python3
"""A job that runs EXECUTE 'ANALYZE ...' over its tables succeeds, and has analysed only the empty placeholders of the moved ones. Autovacuum never analyses
a partitioned table, so that keeps no statistics.

Promise: T1, E9; sql.md says that another store's table which only dynamic SQL reaches is refused.
Cause: ANALYZE meets no read guard and no event trigger, so it is neither refused nor replayed (router/ddl/hidden.go: FollowHidden). CONTROL=1 sends ANALYZE itself.
"""
from pair import REFUSED, pair
from rig import CONTROL, answer

with pair("""CREATE TABLE a_t (id int PRIMARY KEY) PARTITION BY RANGE (id); CREATE TABLE a_t1 PARTITION OF a_t DEFAULT;
CREATE FUNCTION tend(t text) RETURNS void LANGUAGE plpgsql AS $$ BEGIN EXECUTE format('ANALYZE %I', t); END $$""", s2="") as p:
    p.both("INSERT INTO a_t SELECT generate_series(1, 1000)")
    job = "ANALYZE a_t" if CONTROL else "SELECT tend('a_t')"
    if answer(p.ours, job) != REFUSED:
        p.both(job)
        p.compare("SELECT reltuples, (SELECT count(*) FROM pg_stats WHERE tablename = 'a_t') FROM pg_class WHERE relname = 'a_t'")
    p.both("CREATE TABLE stayed (id int)")
    p.compare("SELECT tend('stayed')", may_refuse=False)
    p.finish()
