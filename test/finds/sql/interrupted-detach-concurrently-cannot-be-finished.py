#!/usr/bin/python3
"""DETACH PARTITION ... CONCURRENTLY on a moved table that hits lock_timeout is pending in every store, as the catalog shows,
and FINALIZE completes it. The control has no reader that makes it wait."""
from pair import pair
from rig import CONTROL, answer

SCHEMA = """
CREATE TABLE a_events (id int PRIMARY KEY) PARTITION BY RANGE (id);
CREATE TABLE a_events_1 PARTITION OF a_events FOR VALUES FROM (0) TO (10);
CREATE TABLE a_events_2 PARTITION OF a_events FOR VALUES FROM (10) TO (20);
INSERT INTO a_events VALUES (1), (11);
"""

with pair(SCHEMA, s2="") as p:
    readers = () if CONTROL else p.connect()
    for reader in readers:
        reader.execute("BEGIN")
        reader.execute("SELECT * FROM a_events")
    p.both("SET lock_timeout = '1s'")
    p.compare("ALTER TABLE a_events DETACH PARTITION a_events_1 CONCURRENTLY")
    for reader in readers:
        answer(reader, "COMMIT")
    p.both("RESET lock_timeout")
    p.compare("SELECT * FROM a_events ORDER BY id")
    p.compare("SELECT inhrelid::regclass::text, inhdetachpending FROM pg_inherits WHERE inhparent = 'a_events'::regclass ORDER BY 1")
    p.compare("ALTER TABLE a_events DETACH PARTITION a_events_1 FINALIZE")
    p.compare("ALTER TABLE a_events DETACH PARTITION a_events_2 CONCURRENTLY")
    p.finish()
