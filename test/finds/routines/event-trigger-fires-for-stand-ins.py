#!/usr/bin/python3
# Expected to fail.
"""An event trigger of the application's refuses DDL outside deploys. A move passes it. But from the start of that move, every write to a table whose
trigger spans stores gets 40001, for good. One that logs DDL gets a CREATE TRIGGER that nobody sent. `check` passes both. CONTROL=1 moves nothing.

Breaks W2, W7, T2 and B3. Cause: QueueHanding in internal/router/state/handing.go calls cleave.stand_in_for_triggers outside the replica role, in
which the mover runs its own DDL. So its CREATE TRIGGER on cleave.mould fires the first store's event triggers.
"""
from foreseen import blocked_or_served

SCHEMA = """
CREATE TABLE a_orders (id int PRIMARY KEY); CREATE TABLE log (id int);
CREATE FUNCTION audit() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN INSERT INTO log VALUES (NEW.id); RETURN NULL; END $$;
CREATE TRIGGER audit AFTER INSERT ON a_orders FOR EACH ROW EXECUTE FUNCTION audit();
CREATE FUNCTION only_in_deploys() RETURNS event_trigger LANGUAGE plpgsql AS $$
BEGIN
    IF current_setting('application_name') <> 'deploy' THEN
        RAISE '% is only for deploys', tg_tag;
    END IF;
END $$;
CREATE EVENT TRIGGER only_in_deploys ON ddl_command_start EXECUTE FUNCTION only_in_deploys()
"""

blocked_or_served(SCHEMA, [f"INSERT INTO a_orders VALUES ({n})" for n in range(3)], flips=False)
