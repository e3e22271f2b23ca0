#!/usr/bin/python3
"""A statement waits for a migration, whose new trigger takes a session's lock and then fails it. The router ends the session with 57P02."""
import time
from concurrent.futures import ThreadPoolExecutor

from pair import pair
from rig import answer, connect

MIGRATION = """BEGIN;
CREATE FUNCTION guard() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN PERFORM pg_advisory_lock(1); RAISE 'closed'; END $$;
CREATE TRIGGER guard BEFORE INSERT ON cart EXECUTE FUNCTION guard()"""

with pair("CREATE TABLE cart (id int)", s1="", s2="") as p, ThreadPoolExecutor(1) as pool:
    for client, migrator, dsn in zip((p.ours, p.theirs), p.connect(), (p.cluster.primary("shared")["dsn"], p.dsns[1])):
        migrator.execute(MIGRATION)
        insert, direct = pool.submit(answer, client, "INSERT INTO cart VALUES (1)"), connect(dsn)
        while not direct.execute("SELECT FROM pg_locks WHERE relation = 'cart'::regclass AND NOT granted").rowcount:
            time.sleep(0.01)
        migrator.execute("COMMIT")
        insert.result()
    p.compare("SELECT pg_advisory_unlock(1)", may_refuse=False)
    p.finish()
