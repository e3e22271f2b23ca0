#!/usr/bin/python3
"""An idle READ COMMITTED transaction keeps no snapshot, so CREATE INDEX CONCURRENTLY of another table does not wait for it.
CONTROL=1 commits that transaction first.
"""
from pair import pair
from rig import CONTROL

with pair("CREATE TABLE a_t (id int PRIMARY KEY); CREATE TABLE a_other (id int PRIMARY KEY, v int); INSERT INTO a_other SELECT generate_series(1, 10000)", s2="") as p:
    readers = p.connect()
    for reader in readers:
        for sql in (b"BEGIN", b"SELECT count(*) FROM a_t", b"COMMIT")[:2 + CONTROL]:
            assert not reader.pgconn.exec_(sql).error_message
    p.both("SET lock_timeout = '8s'")
    p.compare("CREATE INDEX CONCURRENTLY by_v ON a_other (v)")
    p.compare("SELECT indisvalid FROM pg_index WHERE indexrelid = to_regclass('by_v')")
    p.finish()
