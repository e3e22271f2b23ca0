#!/usr/bin/python3
# Expected to fail.
"""A dynamic LOCK of a moved table succeeds while another session holds that table exclusively, if a procedure commits after it, or if its mode is ACCESS SHARE and it comes from a row.

Cause: it has locked the first store's placeholder. Locks are counted only when the statement ends, and then not in that mode, which any look at a definition takes too.
CONTROL=1 moves nothing."""
from pair import pair
from rig import CONTROL

with pair("""CREATE TABLE a_events (id int PRIMARY KEY); CREATE TABLE steps (command text); INSERT INTO steps VALUES ('');
    CREATE PROCEDURE step_and_commit() LANGUAGE plpgsql AS $$ BEGIN EXECUTE (TABLE steps); COMMIT; END $$;
    CREATE FUNCTION step() RETURNS void LANGUAGE plpgsql AS $$ BEGIN EXECUTE (TABLE steps); END $$""", s1="" if CONTROL else "a_*", s2="") as p:
    holders = p.connect()
    for holder in holders:
        holder.execute("BEGIN; LOCK a_events")
    for mode, sql in ("EXCLUSIVE", "CALL step_and_commit()"), ("ACCESS SHARE", "SELECT step()"):
        p.both(f"UPDATE steps SET command = 'LOCK a_events IN {mode} MODE NOWAIT'")
        p.compare(sql)
    p.finish()
