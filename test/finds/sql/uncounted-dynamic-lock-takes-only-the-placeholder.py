#!/usr/bin/python3
# Expected to fail.
"""A dynamic LOCK of a moved table succeeds while another session holds that table exclusively, if a procedure commits after it, or if it is weak and comes from a row.

Cause: it has locked the first store's placeholder. Locks are counted only when the statement ends, and then not the weak ones, which any look at a definition takes too.
CONTROL=1 moves nothing."""
from pair import pair
from rig import CONTROL

with pair("""CREATE TABLE a_events (id int PRIMARY KEY); CREATE TABLE steps (command text); INSERT INTO steps VALUES ('');
    CREATE PROCEDURE step_and_commit() LANGUAGE plpgsql AS $$ BEGIN EXECUTE (TABLE steps); COMMIT; END $$;
    CREATE FUNCTION step() RETURNS void LANGUAGE plpgsql AS $$ BEGIN EXECUTE (TABLE steps); END $$""", s1="" if CONTROL else "a_*", s2="") as p:
    holders = p.connect()
    for holder in holders:
        holder.execute("BEGIN; LOCK a_events IN EXCLUSIVE MODE")
    for mode, sql in ("EXCLUSIVE", "CALL step_and_commit()"), ("ROW EXCLUSIVE", "SELECT step()"):
        p.both(f"UPDATE steps SET command = 'LOCK a_events IN {mode} MODE NOWAIT'")
        p.compare(sql)
    p.finish()
