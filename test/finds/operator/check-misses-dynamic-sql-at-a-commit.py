#!/usr/bin/python3
# Expected to fail.
"""check passes recorded statements whose dynamic SQL crosses the border in a procedure that commits, or in a deferred trigger. Both fail after the flip.
Cause: routers learn such tables from the store's counts around a statement, and can read none behind a commit. CONTROL=1 withholds the flip."""
from check_kit import judge

judge([["CALL bill()"], ["BEGIN", "INSERT INTO orders (number) VALUES (7)", "COMMIT"]], """
    CREATE PROCEDURE bill() LANGUAGE plpgsql AS $$ BEGIN UPDATE orders SET customer = 1 WHERE id = 1; EXECUTE 'SELECT FROM custom' || lower('ERS'); COMMIT; END $$;
    CREATE FUNCTION look() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN EXECUTE 'SELECT FROM custom' || lower('ERS'); RETURN NULL; END $$;
    CREATE CONSTRAINT TRIGGER look AFTER INSERT ON orders INITIALLY DEFERRED FOR EACH ROW WHEN (NEW.number = 7) EXECUTE FUNCTION look();""")
