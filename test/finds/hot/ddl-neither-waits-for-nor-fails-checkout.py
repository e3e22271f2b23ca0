#!/usr/bin/python3
"""DDL that converts, fills or empties a table waits for a checkout whose INSERT was answered before, or makes it fail."""
from collections.abc import Callable
from typing import Any

from crowd import SELL, STOCK, Client, compare

SCHEMA = STOCK + "".join(f"CREATE TABLE {name} (id int PRIMARY KEY, price int); INSERT INTO {name} VALUES (1, 3);" for name in ("a", "b", "c"))


def beside(table: str, ddl: str, missed: str) -> Callable[[str], Any]:
    def play(dsn: str) -> dict[str, Any]:
        shopper, admin = Client(dsn), Client(dsn)
        for sql in ("BEGIN", SELL, f"INSERT INTO {table} VALUES (2, 5)"):
            shopper(sql).result()
        done = admin(ddl, 2)
        shopper("COMMIT").result()  # a 40001 would be right here
        done.result()
        return {"rows that it missed": admin(f"SELECT * FROM {table} WHERE {missed}").result()}
    return play


compare(SCHEMA, {
    "dollars to cents": beside("a", "ALTER TABLE a ALTER price TYPE int USING price * 100", "price < 100"),
    "a new column, filled": beside("b", "BEGIN; ALTER TABLE b ADD cents int; UPDATE b SET cents = price * 100; COMMIT", "cents IS NULL"),
    "TRUNCATE in dynamic SQL": beside("c", "DO $$ BEGIN EXECUTE format('TRUNCATE %I', 'c'); END $$", "true"),
})
