#!/usr/bin/python3
# Expected to fail.
"""One statement fires a trigger that spans stores, and then, on another table, a DEFERRABLE INITIALLY IMMEDIATE one, by a cascade or a WITH query.
cleave fires the second first, so it misses the other's rows: it stores another value, or refuses a good order. `check` passes it. CONTROL=1 moves nothing.

Breaks T1 and W2. Cause: judge in internal/cross/routine/trigger.go looks for deferrable triggers only on the tables whose triggers are handed over,
and usedByCascades only for BEFORE triggers. Such a trigger stays with its store, and fires before the statement returns.
"""
from pair import pair
from rig import CONTROL

SCHEMA = """
CREATE TABLE a_orders (id int PRIMARY KEY); CREATE TABLE a_lines (order_id int REFERENCES a_orders ON DELETE CASCADE);
CREATE TABLE a_events (n serial, what text); CREATE TABLE log (id int);
INSERT INTO a_orders VALUES (1); INSERT INTO a_lines VALUES (1);
CREATE FUNCTION announce() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
    INSERT INTO a_events (what) VALUES (TG_OP || ' order');
    INSERT INTO log VALUES (coalesce(NEW.id, OLD.id));
    RETURN NULL;
END $$;
CREATE TRIGGER announce AFTER INSERT OR DELETE ON a_orders FOR EACH ROW EXECUTE FUNCTION announce();
CREATE FUNCTION follow() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
    INSERT INTO a_events (what) SELECT TG_OP || ' line, after ' || count(*) FROM a_events WHERE what = TG_OP || ' order';
    RETURN NULL;
END $$;
CREATE CONSTRAINT TRIGGER follow AFTER INSERT OR DELETE ON a_lines DEFERRABLE INITIALLY IMMEDIATE FOR EACH ROW EXECUTE FUNCTION follow()
"""

with pair(SCHEMA, s1="" if CONTROL else "a_*", s2="") as p:
    p.compare("DELETE FROM a_orders")
    p.compare("WITH o AS (INSERT INTO a_orders VALUES (2) RETURNING id) INSERT INTO a_lines SELECT id FROM o")
    p.compare("SELECT what FROM a_events ORDER BY n", may_refuse=False)
    p.finish()
