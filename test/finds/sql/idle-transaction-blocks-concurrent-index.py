#!/usr/bin/python3
"""A READ COMMITTED transaction that is idle after any simple query, as psycopg2's, psql's or Rails' often is, keeps that query's snapshot. On PostgreSQL it keeps none.
So CREATE INDEX CONCURRENTLY of an unrelated table waits for as long as it idles, or fails and leaves an invalid index, and VACUUM removes no later dead row.

Promise: T1, E10. No fault is needed.
Cause: the router sends a simple query by Bind and Execute, and leaves the unnamed portal open until the next statement (RunInside in router/exec/run.go).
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
