#!/usr/bin/python3
# Expected to fail.
"""Ids that are drawn under a hot row's lock show in order, also if one client takes that lock in dynamic SQL and leaves the row unchanged."""
from typing import Any

from crowd import SELL, STOCK, Client, compare

SCHEMA = STOCK + "CREATE TABLE events (id bigserial PRIMARY KEY); INSERT INTO events DEFAULT VALUES"


def play(dsn: str) -> dict[str, Any]:
    shopper, other, reader = Client(dsn), Client(dsn), Client(dsn)
    for sql in ("BEGIN", SELL, "INSERT INTO events DEFAULT VALUES RETURNING id"):
        shopper(sql).result()
    done = other("DO $$ BEGIN EXECUTE 'SELECT FROM stock WHERE id = 1 FOR UPDATE'; INSERT INTO events DEFAULT VALUES; END $$", 5)
    page = reader("SELECT id FROM events ORDER BY id").result()
    shopper("COMMIT").result()  # a 40001 would be right here
    done.result()
    page += reader(f"SELECT id FROM events WHERE id > {page[-1][0]}").result()
    return {"events that the reader has missed": reader("SELECT count(*) FROM events").result()[0][0] - len(page)}


compare(SCHEMA, {"an outbox": play})
