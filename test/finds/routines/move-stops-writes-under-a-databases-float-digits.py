#!/usr/bin/python3
# Expected to fail.
"""A database has extra_float_digits = 0, the default before PostgreSQL 12, and a trigger that will span stores. `check` passes. From the start of
the move, with no flip and no float anywhere, every write of that table gets 0A000. CONTROL=1 moves nothing.

Breaks T2, W7 and B3; docs/sql.md does not name this need. Cause: cleave.require_exact_text (58_handed_triggers.sql) raises in the store, so
routineFor (internal/router/front/routine.go) has no obstacle to fall back for, and internal/move/check looks at no setting of such code.
"""
from foreseen import blocked_or_served

SCHEMA = """
CREATE TABLE a_orders (id int PRIMARY KEY); CREATE TABLE log (id int);
CREATE FUNCTION audit() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN INSERT INTO log VALUES (NEW.id); RETURN NULL; END $$;
CREATE TRIGGER audit AFTER INSERT ON a_orders FOR EACH ROW EXECUTE FUNCTION audit();
ALTER DATABASE app SET extra_float_digits = 0
"""

blocked_or_served(SCHEMA, ["SHOW extra_float_digits", "INSERT INTO a_orders VALUES (1)"], flips=False)
