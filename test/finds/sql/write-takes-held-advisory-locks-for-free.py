#!/usr/bin/python3
"""A job queue's reaper finds dead workers' jobs by the advisory locks in pg_locks. After the jobs have moved, its SELECT is right, but its UPDATE, DELETE,
FOR UPDATE and COPY see no lock at all. So it commits the requeueing or deletion of jobs that are running.

Promise: T1, E1. sessions.md says only that pg_locks "describes one store", and sql.md that advisory locks beside a write outside the first store are refused.
Cause: route (router/state/route.go) adds the first store for a catalog only if the statement is a plain SELECT. CONTROL=1 leaves the table in the first store.
"""
from pair import pair
from rig import CONTROL

T = "jobs" if CONTROL else "a_jobs"
FREE = "NOT EXISTS (SELECT FROM pg_locks WHERE locktype = 'advisory' AND classid = 0 AND objid = j.id)"
with pair(f"CREATE TABLE a_other (id int PRIMARY KEY); CREATE TABLE {T} (id int PRIMARY KEY, state text); INSERT INTO {T} VALUES (1, 'running'), (2, 'running')", s2="") as p:
    workers = p.connect()
    for worker in workers:
        worker.execute("SELECT pg_advisory_lock(1)")
    p.compare(f"SELECT id FROM {T} j WHERE {FREE}", may_refuse=False)
    p.both("""CREATE VIEW held AS SELECT objid::int AS id FROM pg_locks WHERE locktype = 'advisory' AND classid = 0;
        CREATE FUNCTION is_held(int) RETURNS boolean LANGUAGE sql AS 'SELECT EXISTS (SELECT FROM pg_locks WHERE classid = 0 AND objid = $1)'""")
    p.compare("SELECT is_held(id) FROM held", may_refuse=False)
    p.compare(f"SELECT id FROM {T} JOIN held USING (id)")
    p.compare(f"SELECT id FROM {T} WHERE is_held(id)")
    p.compare(f"SELECT id FROM {T} j WHERE {FREE} FOR UPDATE SKIP LOCKED")
    p.compare(f"UPDATE {T} j SET state = 'queued' WHERE {FREE} RETURNING id")
    p.compare(f"DELETE FROM {T} j WHERE {FREE}")
    p.compare(f"TABLE {T}")
    p.finish()
