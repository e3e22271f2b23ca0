#!/usr/bin/python3
"""In a deferring transaction, each use of a column that was set to gen_random_uuid() gets the same uuid."""
from crowd import SELL, STOCK, compare

SCHEMA = STOCK + """
CREATE TABLE orders (n int PRIMARY KEY, id uuid, root uuid);
CREATE FUNCTION fill() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
    IF NEW.id IS NULL THEN NEW.id := gen_random_uuid(); END IF;
    IF NEW.root IS NULL THEN NEW.root := NEW.id; END IF;
    RETURN NEW;
END $$;
CREATE TRIGGER fill BEFORE INSERT ON orders FOR EACH ROW EXECUTE FUNCTION fill();
CREATE TABLE vouchers (n int PRIMARY KEY, token uuid, code text GENERATED ALWAYS AS (left(token::text, 8)) STORED)"""

compare(SCHEMA, {
    "a trigger copies the new id": ["BEGIN", SELL, "INSERT INTO orders (n) VALUES (1)", "COMMIT", "SELECT root = id FROM orders"],
    "RETURNING a generated column": ["BEGIN", SELL, "INSERT INTO vouchers (n) VALUES (1)",
                                     "UPDATE vouchers SET token = gen_random_uuid() WHERE n = 1 RETURNING code = left(token::text, 8)", "COMMIT"],
})
