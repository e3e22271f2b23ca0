#!/usr/bin/python3
"""A superuser disables cleave's event triggers, and adds a trigger that changes a setting. The very next statement's session keeps that setting.
Those event triggers cannot be left disabled."""
from pair import REFUSED, pair
from rig import answer, connect, unwatched

SCHEMA = """CREATE TABLE a_order (id int); CREATE TABLE note (id int);
    CREATE FUNCTION roomy() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN SET work_mem = '9MB'; RETURN NULL; END$$"""

with pair(SCHEMA, s2="") as p:
    for store, table in ("s1", "a_order"), ("shared", "note"):
        direct, trigger = connect(p.cluster.primary(store)["dsn"]), f"CREATE TRIGGER roomy AFTER INSERT ON {table} EXECUTE FUNCTION roomy()"
        p.both("SET work_mem = '5MB'")
        p.theirs.execute(trigger)
        unwatched(direct, trigger)
        p.compare(f"INSERT INTO {table} VALUES (1)")
        p.compare("SHOW work_mem")
        p.judge("left disabled", REFUSED, answer(direct, "ALTER EVENT TRIGGER cleave_ddl DISABLE"))
    p.finish()
