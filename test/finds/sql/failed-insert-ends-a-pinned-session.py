#!/usr/bin/python3
"""An audit trigger has dynamic SQL and reads current_setting('app.user', true). A session that holds an advisory lock or a temporary table, as a migration or a job does,
gets one duplicate key. Its next insert ends the session with 57P02, "another session had set app.user". There is no other session, and nobody has set it.

Promise: E1, T1; sessions.md allows this only if another session has set the setting. No fault is needed.
Cause: after a failed opaque statement, noteCustom (router/settings/names.go) marks every setting that the schema names as perhaps defined, and refuseStrays takes those for another's.
CONTROL=1 leaves the duplicate out.
"""
from pair import pair
from rig import CONTROL

with pair("""CREATE TABLE a_other (id int PRIMARY KEY); CREATE TABLE t (id int PRIMARY KEY); CREATE TABLE t_log (id int, who text);
CREATE FUNCTION audit() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
  EXECUTE format('INSERT INTO %I VALUES ($1, $2)', tg_table_name || '_log') USING new.id, current_setting('app.user', true); RETURN NULL; END $$;
CREATE TRIGGER audit AFTER INSERT ON t FOR EACH ROW EXECUTE FUNCTION audit()""", s2="") as p:
    p.both("SELECT pg_advisory_lock(7)")
    for i in (1, 3 if CONTROL else 1, 2):
        p.compare(f"INSERT INTO t VALUES ({i})", may_refuse=False)
    p.finish()
