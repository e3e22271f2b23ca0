#!/usr/bin/python3
"""Of two transactions that update one hot row and then read, the one that read last also commits last."""
from typing import Any

from crowd import Client, compare

SCHEMA = """
CREATE TABLE summary (id int PRIMARY KEY, touched int NOT NULL DEFAULT 0, total int NOT NULL DEFAULT 0, dirty bool NOT NULL DEFAULT true);
INSERT INTO summary (id) VALUES (0), (1), (2);
CREATE TABLE items (id int PRIMARY KEY, summary int NOT NULL)"""


def recount(dsn: str) -> dict[str, Any]:
    """Each refresh locks the summary by updating it, counts the items, and stores the count. One follows every new item."""
    first, second, other = Client(dsn), Client(dsn), Client(dsn)
    touch, count = "UPDATE summary SET touched = touched + 1 WHERE id = 1", "SELECT count(*) FROM items WHERE summary = 1"
    first("BEGIN")
    first(touch)
    old = first(count, 5).result()[0][0]
    other("INSERT INTO items VALUES (1, 1)").result()

    def refresh() -> str:
        second.conn.execute("BEGIN")
        second.conn.execute(touch)
        second.conn.execute(f"UPDATE summary SET total = {second.conn.execute(count).fetchone()[0]} WHERE id = 1")
        return second.conn.execute("COMMIT").statusmessage

    later = second.thread.submit(refresh)
    second("SELECT 1")
    first(f"UPDATE summary SET total = {old} WHERE id = 1")
    first("COMMIT").result()  # a 40001 would be right here
    later.result()
    return {"total, items": other(f"SELECT total, ({count}) FROM summary WHERE id = 1").result()}


def flag(dsn: str) -> dict[str, Any]:
    """A worker clears a flag and then reads what there is to do. A producer adds work and then sets the flag."""
    worker, producer = Client(dsn), Client(dsn)
    worker("BEGIN")
    worker("UPDATE summary SET dirty = false WHERE id = 2")
    seen = worker("SELECT id FROM items WHERE summary = 2", 5).result()
    producer("INSERT INTO items VALUES (2, 2)").result()
    flagged = producer("UPDATE summary SET dirty = true WHERE id = 2")
    worker("COMMIT").result()  # or here
    return {"the worker saw": seen, "the producer got": flagged.result(), "dirty": producer("SELECT dirty FROM summary WHERE id = 2").result()}


compare(SCHEMA, {"a cached count": recount, "a dirty flag": flag}, "UPDATE summary SET touched = touched + 1 WHERE id = 0")
