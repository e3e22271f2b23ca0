#!/usr/bin/python3
# Expected to fail, by a race.
"""A superuser disables cleave's event triggers, and adds a trigger that changes a setting. For some seconds, sessions lose that setting."""
from pair import pair
from rig import connect, unwatched

SCHEMA = """CREATE TABLE a_order (id int);
    CREATE FUNCTION roomy() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN SET work_mem = '9MB'; RETURN NULL; END$$"""
TRIGGER = "CREATE TRIGGER roomy AFTER INSERT ON a_order EXECUTE FUNCTION roomy()"

with pair(SCHEMA, s2="") as p:
    p.theirs.execute(TRIGGER)
    unwatched(connect(p.cluster.primary("s1")["dsn"]), TRIGGER)
    p.compare("INSERT INTO a_order VALUES (1)")
    p.compare("SHOW work_mem")
    p.finish()
