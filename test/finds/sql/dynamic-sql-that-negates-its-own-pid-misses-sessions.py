#!/usr/bin/python3
# Expected to fail.
"""Dynamic SQL beside a moved table leaves its own session out by negating `pid = pg_backend_pid()`. It is let pass, and misses a live worker, as a reaper would.
Cause: cleave.asks_only_of_itself (65_dynamic_reads.sql) drops the parentheses, and takes that text for a tie to its own process. CONTROL=1 moves nothing."""
from pair import pair
from rig import CONTROL, connect

OTHERS = "NOT (state = 'active' AND pid = pg_backend_pid())", "(pid = pg_backend_pid()) IS FALSE", "(pid = pg_backend_pid()) = false"
with pair("""CREATE TABLE a_jobs (n int, query text); CREATE TABLE notes ();
    CREATE FUNCTION run(query text) RETURNS bigint LANGUAGE plpgsql AS $$ DECLARE got bigint; BEGIN EXECUTE query INTO got; RETURN got; END $$""",
          s1="" if CONTROL else "a_*", s2="") as p:
    workers = [connect(dsn, application_name="worker") for dsn in p.dsns]
    for worker in workers:
        worker.execute("BEGIN; SELECT FROM notes")
    for n, others in enumerate(OTHERS):
        p.both(f"INSERT INTO a_jobs VALUES ({n}, $$SELECT count(*) FROM pg_stat_activity WHERE application_name = 'worker' AND {others}$$)")
        p.compare(f"SELECT run(query) FROM a_jobs WHERE n = {n}")
    p.finish()
