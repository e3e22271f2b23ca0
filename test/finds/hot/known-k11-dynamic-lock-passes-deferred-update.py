#!/usr/bin/python3
"""A client that locks the hot row in dynamic SQL waits for a checkout that has updated it and then read."""
from typing import Any

from crowd import SELL, STOCK, Client, compare

SCHEMA = STOCK + "CREATE TABLE seats (place int)"


def play(dsn: str) -> dict[str, Any]:
    shopper, other = Client(dsn), Client(dsn)
    shopper("BEGIN")
    shopper(SELL)
    place = shopper("SELECT coalesce(max(place), 0) + 1 FROM seats", 5).result()[0][0]
    taken = other("""DO $$ BEGIN EXECUTE 'SELECT FROM stock WHERE id = 1 FOR UPDATE';
        INSERT INTO seats SELECT coalesce(max(place), 0) + 1 FROM seats; END $$""")
    shopper(f"INSERT INTO seats VALUES ({place})")
    shopper("COMMIT").result()
    taken.result()
    return {"seats given twice": other("SELECT count(*) - count(DISTINCT place) FROM seats").result()}


compare(SCHEMA, {"a seat under the row's lock": play})
