#!/usr/bin/python3
"""An update that is a whole transaction, and returns arithmetic of its row, is batched and gets the answers of one PostgreSQL."""
from crowd import STOCK, compare

SCHEMA = STOCK + """ALTER TABLE stock ADD held smallint DEFAULT 7;
CREATE TABLE bins (LIKE stock INCLUDING ALL, version int DEFAULT 0); INSERT INTO bins TABLE stock;
CREATE FUNCTION bump() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN NEW.version := OLD.version + 1; RETURN NEW; END $$;
CREATE TRIGGER bump BEFORE UPDATE ON bins FOR EACH ROW EXECUTE FUNCTION bump()"""
LISTS = {
    "sums": "qty - held, id, (qty + 2) * 3::bigint, held + held, 5",
    "no whole number": "qty / 3.0, qty > 0",
    "an error": "qty / (held - 7)",
    "a star": "qty - held, *",
}

compare(SCHEMA, {
    name: [sql for table in ("stock", "bins") for sql in (
        f"UPDATE {table} SET qty = qty + 50 WHERE id = 1 RETURNING {items}",
        f"UPDATE {table} SET qty = qty + 50 WHERE id = 1 AND qty < 0 RETURNING {items}",
        f"UPDATE {table} SET qty = qty + n FROM (VALUES (1, 20)) d (bin, n) WHERE id = bin RETURNING {items}, qty - n, n",
        f"SELECT * FROM {table} WHERE id = 1")]
    for name, items in LISTS.items()
} | {"a trigger's column": ["UPDATE bins SET qty = 3 WHERE id = 1 RETURNING version + 1"]},
    filler="UPDATE stock SET qty = qty - 1 WHERE id = 0; UPDATE bins SET qty = qty - 1 WHERE id = 0", defers=True)
