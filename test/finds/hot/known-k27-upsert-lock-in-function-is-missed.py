#!/usr/bin/python3
"""ON CONFLICT DO UPDATE ... WHERE, in a function or a WITH, waits for a checkout that has updated the row and then read."""
from collections.abc import Callable
from typing import Any

from crowd import SELL, STOCK, Client, compare

UPSERT = "INSERT INTO stock VALUES (1, 0) ON CONFLICT (id) DO UPDATE SET qty = 0 WHERE stock.qty < 0 RETURNING id"
SCHEMA = STOCK + f"CREATE TABLE a (place int); CREATE TABLE b (place int); CREATE FUNCTION take() RETURNS int LANGUAGE sql AS '{UPSERT}'"


def beside(seats: str, lock: str) -> Callable[[str], Any]:
    def play(dsn: str) -> dict[str, Any]:
        shopper, other = Client(dsn), Client(dsn)
        shopper("BEGIN")
        shopper(SELL)
        place = shopper(f"SELECT count(*) FROM {seats}", 5).result()[0][0]
        taken = other(f"BEGIN; {lock}; INSERT INTO {seats} SELECT count(*) FROM {seats}; COMMIT")
        shopper(f"INSERT INTO {seats} VALUES ({place})")
        shopper("COMMIT").result()
        taken.result()
        return {"seats given twice": other(f"SELECT count(*) - count(DISTINCT place) FROM {seats}").result()}
    return play


compare(SCHEMA, {"in a function": beside("a", "SELECT take()"), "in a WITH": beside("b", f"WITH x AS ({UPSERT}) SELECT * FROM x")})
