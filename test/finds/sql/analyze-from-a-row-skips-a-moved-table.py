#!/usr/bin/python3
"""A job runs the commands that a table holds. Its ANALYZE of a moved, partitioned table succeeds, and has analysed only the empty placeholder. Autovacuum never makes up for that.

Breaks the rule of one PostgreSQL's answer, and docs/sql.md.
CONTROL=1 leaves the table in the first store."""
from pair import REFUSED, pair
from rig import CONTROL, answer

T = "events" if CONTROL else "a_events"
with pair(f"""CREATE TABLE a_other (id int PRIMARY KEY); CREATE TABLE {T} (id int PRIMARY KEY) PARTITION BY RANGE (id); CREATE TABLE {T}_1 PARTITION OF {T} DEFAULT;
    CREATE TABLE chores (command text); INSERT INTO chores VALUES ('ANALYZE {T}');
    CREATE FUNCTION do_chores() RETURNS void LANGUAGE plpgsql AS $$ DECLARE chore text; BEGIN FOR chore IN SELECT command FROM chores LOOP EXECUTE chore; END LOOP; END $$""", s2="") as p:
    p.both(f"INSERT INTO {T} SELECT generate_series(1, 1000)")
    if answer(p.ours, "SELECT do_chores()") != REFUSED:
        p.theirs.execute("SELECT do_chores()")
        p.compare(f"SELECT reltuples, (SELECT count(*) FROM pg_stats WHERE tablename = '{T}') FROM pg_class WHERE relname = '{T}'")
    p.both("""CREATE PROCEDURE nightly() LANGUAGE plpgsql AS $$ DECLARE chore text;
        BEGIN FOR chore IN SELECT command FROM chores LOOP BEGIN EXECUTE chore; EXCEPTION WHEN OTHERS THEN NULL; END; UPDATE chores SET command = chore; COMMIT; END LOOP; END $$""")
    for chore, may_refuse in (f"/* tidy */ analyse {T}", True), (f"-- tidy\nANALYZE {T}_1 (id)", True), ("ANALYZE", True), ("ANALYZE chores", False):
        p.both(f"UPDATE chores SET command = '{chore}'; INSERT INTO {T} SELECT max(id) + 1 FROM {T}")
        if (got := answer(p.ours, "CALL nightly()")) != REFUSED or not may_refuse:
            p.judge(chore, answer(p.theirs, "CALL nightly()"), got)
            p.compare(f"SELECT reltuples FROM pg_class WHERE relname = '{T + '_1' if may_refuse else 'chores'}'")
    p.finish()
