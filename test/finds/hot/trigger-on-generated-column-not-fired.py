#!/usr/bin/python3
"""A trigger `UPDATE OF <generated column>` fires on a hot table too."""
from crowd import compare

SCHEMA = """
CREATE TABLE stock (id int PRIMARY KEY, qty int NOT NULL, reserved int NOT NULL DEFAULT 0, available int GENERATED ALWAYS AS (qty - reserved) STORED);
INSERT INTO stock VALUES (0, 1000000), (1, 10);
CREATE TABLE ledger (product int, available int);
CREATE FUNCTION record() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
    IF NEW.available < 0 THEN RAISE EXCEPTION 'oversold'; END IF;
    INSERT INTO ledger VALUES (NEW.id, NEW.available);
    RETURN NULL;
END $$;
CREATE TRIGGER record AFTER UPDATE OF available ON stock FOR EACH ROW EXECUTE FUNCTION record()"""
RESERVE = "UPDATE stock SET reserved = reserved + {} WHERE id = 1"

compare(SCHEMA, {
    "the ledger": ["BEGIN", RESERVE.format(1), "COMMIT", RESERVE.format(2), "SELECT available FROM ledger WHERE product = 1 ORDER BY 1"],
    "the guard": ["BEGIN", RESERVE.format(50), "COMMIT", "SELECT available FROM stock WHERE id = 1"],
})
