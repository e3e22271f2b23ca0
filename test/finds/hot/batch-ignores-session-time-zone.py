#!/usr/bin/python3
# Expected to fail.
"""A batch evaluates checks and CASE or COALESCE in the server's time zone: a valid order gets 40001 on every try, or another text is stored. Breaks H4, H12."""
from crowd import SELL, STOCK, compare

SCHEMA = STOCK + """
ALTER TABLE stock ADD since timestamptz DEFAULT '2027-01-01 00:00+00', ADD label text;
CREATE TABLE orders (placed timestamptz, delivery date, CHECK (delivery >= placed::date))"""
ZONE = "SET timezone = 'America/Los_Angeles'"
ORDER = ["BEGIN", SELL, "INSERT INTO orders VALUES ('2027-01-06 20:00', '2027-01-06')", "COMMIT"]

compare(SCHEMA, {
    "same-day delivery in the evening, three times": [ZONE, *ORDER * 3, "SELECT count(*) FROM orders"],
    "a time stored as text": [ZONE, "UPDATE stock SET label = coalesce(since, now()) WHERE id = 1", "SELECT label FROM stock WHERE id = 1"],
})
