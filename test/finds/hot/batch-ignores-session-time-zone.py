#!/usr/bin/python3
"""Checks, CASE and COALESCE follow the session's time zone in a deferring transaction."""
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
