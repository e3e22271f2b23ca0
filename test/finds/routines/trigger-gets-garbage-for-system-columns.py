#!/usr/bin/python3
# Expected to fail.
"""A trigger that spans stores reads NEW.ctid or NEW.tableoid, and gets values that belong to no row. One that removes a new row's older
twins (ctid <> NEW.ctid) then deletes the new row too, and its INSERT is acknowledged. `check` passes it. CONTROL=1 moves nothing.

Breaks P1, T1 and W2. Cause: cleave.note_trigger (58_handed_triggers.sql) passes a row as text, and declareInputs in
internal/cross/routine/copy.go makes NEW and OLD of that. They have no system columns, and screen does not look for those.
"""
from pair import pair
from rig import CONTROL

SCHEMA = """
CREATE TABLE a_cart (customer int, sku int, quantity int); CREATE TABLE log (entry text);
CREATE FUNCTION keep_newest() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
    DELETE FROM a_cart c WHERE c.customer = NEW.customer AND c.sku = NEW.sku AND c.ctid <> NEW.ctid;
    INSERT INTO log VALUES ('cart of ' || NEW.customer);
    RETURN NULL;
END $$;
CREATE TRIGGER keep_newest AFTER INSERT ON a_cart FOR EACH ROW EXECUTE FUNCTION keep_newest()
"""

with pair(SCHEMA, s1="" if CONTROL else "a_*", s2="") as p:
    p.compare("INSERT INTO a_cart VALUES (1, 7, 1)")
    p.compare("INSERT INTO a_cart VALUES (1, 7, 2)")
    p.compare("SELECT * FROM a_cart", may_refuse=False)
    p.finish()
