#!/usr/bin/python3
"""A worker stores its pg_backend_pid(), and a reaper deletes the rows whose process is not in pg_stat_activity. After the table has moved, the reaper's SELECT is right,
but its DELETE commits the removal of every live worker.

Promise: T1, E7; sessions.md excepts pg_stat_activity only in a function or view. No fault is needed.
Cause: route (router/state/route.go) adds the first store for a catalog only to a plain SELECT, and Running (router/front/facts.go) never fetches the first store's processes.
CONTROL=1 leaves the table in the first store.
"""
from pair import pair
from rig import CONTROL

T = "workers" if CONTROL else "a_workers"
DEAD = f"FROM {T} w WHERE NOT EXISTS (SELECT FROM pg_stat_activity a WHERE a.pid = w.pid)"
with pair(f"CREATE TABLE a_other (id int PRIMARY KEY); CREATE TABLE {T} (pid int PRIMARY KEY)", s2="") as p:
    workers = p.connect()
    for worker in workers:
        worker.execute(f"INSERT INTO {T} VALUES (pg_backend_pid())")
    p.compare(f"SELECT count(*) {DEAD}", may_refuse=False)
    p.both("CREATE FUNCTION lives(int) RETURNS boolean LANGUAGE sql AS 'SELECT EXISTS (SELECT FROM pg_stat_activity WHERE pid = $1)'")
    p.compare(f"SELECT lives(pid) FROM {T}")
    p.compare(f"DELETE {DEAD}")
    p.compare(f"SELECT count(*) FROM {T}")
    p.compare(f"SELECT pg_terminate_backend(pid, 10000) FROM {T}", may_refuse=False)
    p.finish()
