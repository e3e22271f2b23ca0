#!/usr/bin/python3
# Needs the newer PostgreSQL.
"""Ids from a uuidv7() default that follow a hot update show in order, so a reader that pages by id misses no row. Needs PostgreSQL 18."""
from typing import Any

from crowd import SELL, STOCK, Client, compare

SCHEMA = STOCK + "CREATE TABLE events (id uuid PRIMARY KEY DEFAULT uuidv7(), name text)"


def play(dsn: str) -> dict[str, Any]:
    first, second, reader = Client(dsn), Client(dsn), Client(dsn)
    for client, name in ((first, "first"), (second, "second")):
        for sql in ("BEGIN", SELL, f"INSERT INTO events (name) VALUES ('{name}')"):
            client(sql)
    done = second("COMMIT")
    page = reader("SELECT id FROM events ORDER BY id").result()
    first("COMMIT").result()
    done.result()
    page += reader("SELECT id FROM events" + (f" WHERE id > '{page[-1][0]}'" if page else "")).result()
    return {"events that the reader has missed": reader("SELECT count(*) FROM events").result()[0][0] - len(page)}


compare(SCHEMA, {"an outbox": play, "once its kind is known": play})
