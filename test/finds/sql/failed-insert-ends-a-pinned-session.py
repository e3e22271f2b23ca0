#!/usr/bin/python3
"""An audit trigger has dynamic SQL and reads a custom setting. A session that holds an advisory lock gets one duplicate key, and its next insert
must not end it with 57P02. CONTROL=1 leaves the duplicate out.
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
