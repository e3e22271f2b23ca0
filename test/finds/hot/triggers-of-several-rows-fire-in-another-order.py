#!/usr/bin/python3
"""In a sale, an update of several rows fires each row's AFTER trigger before the next row's BEFORE trigger, so a ledger is in an order that PostgreSQL never writes.

Breaks contract 2 (C5). Cause: fireSteps (batch/fire.go) runs a statement for each row, and AFTER triggers fire at the end of each.
CONTROL=1 leaves the table cold.
"""
from crowd import STOCK, compare

SCHEMA = STOCK + """INSERT INTO stock VALUES (2, 1000); CREATE TABLE ledger (id serial PRIMARY KEY, sku int, step text);
    CREATE FUNCTION note() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN INSERT INTO ledger (sku, step) VALUES (NEW.id, TG_WHEN); RETURN NEW; END $$;
    CREATE TRIGGER a BEFORE UPDATE ON stock FOR EACH ROW EXECUTE FUNCTION note();
    CREATE TRIGGER b AFTER UPDATE ON stock FOR EACH ROW EXECUTE FUNCTION note()"""
compare(SCHEMA, {
    "two rows": ["BEGIN", "UPDATE stock SET qty = qty - 1 WHERE id IN (1, 2)", "COMMIT", "SELECT step FROM ledger WHERE sku > 0 ORDER BY id"],
})
