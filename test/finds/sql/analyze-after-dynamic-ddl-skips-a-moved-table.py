#!/usr/bin/python3
"""A job adds a partition and then analyses the parent, both by EXECUTE. It succeeds, and has analysed only the first store's placeholder.

Cause: the read guard excuses ANALYZE in a statement that has run DDL, since a refusal would stop such jobs from making partitions. No other store repeated it.
CONTROL=1 moves nothing."""
from pair import pair
from rig import CONTROL

JOB = """DO $$ BEGIN EXECUTE format('CREATE TABLE %I PARTITION OF %I FOR VALUES FROM (2000) TO (3000)', 'a_' || 'events_2', 'a_' || 'events');
    EXECUTE format('ANALYZE %I', 'a_' || 'events'); END $$"""
with pair("CREATE TABLE a_events (id int PRIMARY KEY) PARTITION BY RANGE (id); CREATE TABLE a_events_1 PARTITION OF a_events FOR VALUES FROM (0) TO (2000)",
          s1="" if CONTROL else "a_*", s2="") as p:
    p.both("INSERT INTO a_events SELECT generate_series(1, 1000)")
    p.both(JOB)
    p.compare("SELECT relname, reltuples FROM pg_class WHERE relname ~ '^a_events(_1)?$' ORDER BY 1", may_refuse=False)
    p.both("CREATE ROLE janitor; GRANT CREATE ON SCHEMA public TO janitor; ALTER TABLE a_events_1 OWNER TO janitor; INSERT INTO a_events VALUES (0); SET ROLE janitor")
    p.both("DO $$ BEGIN EXECUTE 'CREATE TABLE ' || 'spare ()'; EXECUTE format('ANALYZE %I', 'a_' || 'events_1'); EXECUTE format('ANALYZE %I', 'a_' || 'events'); END $$; RESET ROLE")
    p.compare("SELECT relname, reltuples FROM pg_class WHERE relname ~ '^a_events(_1)?$' ORDER BY 1", may_refuse=False)
    p.finish()
