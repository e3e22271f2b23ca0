#!/usr/bin/python3
"""Migrations in DO blocks were refused, though they use no other store's rows. One repeats a CREATE INDEX IF NOT EXISTS of a moved table,
and others define or grant something that names statistics, without reading any. What does lock the table, or read those, must still be refused."""
from pair import REFUSED, pair
from rig import CONTROL, answer

with pair("""CREATE TABLE a_events (id int, day int) PARTITION BY RANGE (day); CREATE TABLE a_events_0 PARTITION OF a_events DEFAULT; CREATE TABLE steps (command text);
    INSERT INTO steps VALUES (''); CREATE FUNCTION migrate() RETURNS void LANGUAGE plpgsql AS $$ BEGIN EXECUTE (TABLE steps); END $$""",
          s1="" if CONTROL else "a_*", s2="") as p:
    INDEX = "CREATE INDEX IF NOT EXISTS by_id ON a_events (id)"
    p.both(f"UPDATE steps SET command = '{INDEX}'")
    for _ in range(2):
        p.compare("SELECT migrate()", may_refuse=False)
    for ddl in ("'GRANT SELECT ON pg_stats TO PUBLIC'", "format('REVOKE ALL ON pg_stat_user_tables FROM %I;', 'pg_monitor')",
                "'CREATE VIEW dead AS SELECT n_dead_tup FROM pg_stat_user_tables WHERE relname <> '';'''", "'COMMENT ON VIEW dead IS ''unlike reltuples'''",
                "$f$ CREATE OR REPLACE FUNCTION estimate(t regclass) RETURNS real LANGUAGE plpgsql AS 'BEGIN RETURN reltuples FROM pg_class WHERE oid = t; END' $f$"):
        p.compare(f"DO $$ BEGIN EXECUTE {ddl}; END $$", may_refuse=False)
    if not CONTROL:
        for step in "LOCK a_events IN SHARE MODE", f"{INDEX}; LOCK a_events IN EXCLUSIVE MODE":
            p.both(f"UPDATE steps SET command = '{step}'")
            p.judge(step, REFUSED, answer(p.ours, "SELECT migrate()"))
        for sql in ("SELECT estimate('a_events')", "DO $$ BEGIN EXECUTE 'CREATE TEMP TABLE seen AS SELECT reltuples FROM pg_class'; END $$",
                    "DO $$ BEGIN EXECUTE 'DROP VIEW dead; INSERT INTO steps SELECT reltuples FROM pg_class'; END $$"):
            p.judge(sql, REFUSED, answer(p.ours, sql))
    p.finish()
