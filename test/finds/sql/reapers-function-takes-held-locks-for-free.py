#!/usr/bin/python3
"""A reaper of a moved table asks a function whether a job's worker lives. It sees its own store's locks and sessions, and deletes the live worker's row.

Promises: T1, and docs/sql.md, which says that this is refused. Other inputs of write-takes-held-advisory-locks-for-free and write-takes-live-sessions-for-dead.
Cause: internal/sql/analyze/others.go needed a ColumnRef named objid or classid beside pg_locks, or a pid, or pg_stat_activity in the statement's own text.
CONTROL=1 leaves the table in the first store.
"""
from pair import pair
from rig import CONTROL

T = "jobs" if CONTROL else "a_jobs"
with pair(f"""CREATE TABLE a_other (id int PRIMARY KEY); CREATE TABLE {T} (id int PRIMARY KEY, worker text); INSERT INTO {T} VALUES (7, 'w7');
    CREATE FUNCTION is_live(w text) RETURNS bool LANGUAGE sql STABLE AS 'SELECT EXISTS (SELECT FROM pg_stat_activity WHERE application_name = w)';
    CREATE FUNCTION is_held(k int) RETURNS bool LANGUAGE sql STABLE RETURN EXISTS (SELECT FROM pg_locks WHERE locktype = 'advisory' AND objid = k)""", s2="") as p:
    workers = p.connect()
    for conn in workers:
        conn.execute("SET application_name = w7; SELECT pg_advisory_lock(7)")
    for lives in "is_live(worker)", "is_held(id)", "EXISTS (SELECT FROM pg_lock_status() WHERE locktype = 'advisory' AND objid = id)":
        p.both("BEGIN")
        p.compare(f"DELETE FROM {T} WHERE NOT {lives}")
        p.both("ROLLBACK")
    p.finish()
