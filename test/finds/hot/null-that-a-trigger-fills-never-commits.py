#!/usr/bin/python3
"""In a sale, an update that sends NULL for a NOT NULL column, which its BEFORE trigger fills in, gets 40001 at each try. PostgreSQL commits it.

There is no rival and no fault, and no retry helps while the table is hot. Breaks contract 2 (C5) and H16: a trigger that changes a guarded column runs at once.

Cause: keepApart (shape/firing.go) looks for the trigger's columns in checks, keys and p.Reads. NOT NULL is tested on the statement's input, so it
is in none of them. The rehearsal calls the update doomed, runDoomed sees it succeed and answers 40001, and nothing notes that failure.
CONTROL=1 leaves the table cold.
"""
from crowd import STOCK, compare

SCHEMA = STOCK + """ALTER TABLE stock ADD changed_by text NOT NULL DEFAULT '';
    CREATE FUNCTION sign() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN NEW.changed_by := coalesce(NEW.changed_by, 'guest'); RETURN NEW; END $$;
    CREATE TRIGGER sign BEFORE UPDATE ON stock FOR EACH ROW EXECUTE FUNCTION sign()"""
compare(SCHEMA, {
    "three tries": ["BEGIN", "UPDATE stock SET qty = qty - 1, changed_by = NULL WHERE id = 1", "COMMIT"] * 3 + ["SELECT * FROM stock WHERE id = 1"],
})
