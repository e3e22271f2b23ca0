#!/usr/bin/python3
# Expected to fail.
"""A trigger that spans stores has WHEN (CASE ... END). Once it has fired through a router, pg_get_triggerdef shows cleave's own condition in that
store alone. The stores' schemas then differ, so the group cannot be flipped or moved, and `cleave backup` writes that condition into its script.
CONTROL=1 writes the condition with AND.

Breaks W8, W7 and B1. Cause: pg_catalog.cleave_trigger (cleave.hide_conditions, in 58_handed_triggers.sql) looks for a comma and a space ahead of the
application's condition, and PostgreSQL prints a line break ahead of CASE. It also drops a condition that is just true, with the same effect on moves.
"""
from pair import pair
from rig import CONTROL

WHEN = "NEW.total > 0 AND NEW.id > 0" if CONTROL else "CASE WHEN NEW.total > 0 THEN NEW.id > 0 END"
SCHEMA = f"""
CREATE TABLE a_orders (id int PRIMARY KEY, total int); CREATE TABLE log (id int);
CREATE FUNCTION audit() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN INSERT INTO log VALUES (NEW.id); RETURN NULL; END $$;
CREATE TRIGGER audit AFTER INSERT ON a_orders FOR EACH ROW WHEN ({WHEN}) EXECUTE FUNCTION audit()
"""

with pair(SCHEMA, s1="", s2="", stores="shared,s1") as p:
    p.cluster("group", "create", "g", "--owner", "g", "--tables", "a_*")
    p.cluster("move", "g", "--to", "s1")
    p.compare("INSERT INTO a_orders VALUES (1, 1)", may_refuse=False)
    p.compare("SELECT pg_get_triggerdef(oid) FROM pg_trigger WHERE tgname = 'audit'", may_refuse=False)
    script = p.cluster.dir.parent / "backup.sql"
    saved = p.cluster("backup", script, check=False)
    p.judge("the backup's mentions of cleave's setting", 0, saved.stderr if saved.returncode else script.read_text().count("cleave.handing"))
    flipped = p.cluster("flip", "g", check=False)
    p.judge("the flip", "", flipped.stderr[-300:] if flipped.returncode else "")
    p.finish()
