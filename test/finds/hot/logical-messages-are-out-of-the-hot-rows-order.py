#!/usr/bin/python3
"""Each transaction sends an event with pg_logical_emit_message, as an outbox with no table does, and then updates one product's row, which has moved.
The row's lock orders those commits in one PostgreSQL. The first store's feed has the events in another order: a third of them once the row is hot,
and a tenth with hot_rows.off. There is no fault. Breaks F1, C1 and the contract's clause 6.
Cause: both rehearseUpdate in internal/router/deferral/rehearse_update.go and xact.Ordered go by the tables that a transaction has written, and a message
is in none. So the update is batched, and the commit passes no barrier.
CONTROL=1 inserts the same events into a published table.
"""
import contextlib
import re
from concurrent.futures import ThreadPoolExecutor

import psycopg
from crowd import STOCK, heat
from rig import CONTROL, cluster, connect, verdict

CLIENTS, EACH = 12, 25
SCHEMA = STOCK + "ALTER TABLE stock ADD history int[] DEFAULT '{}'; CREATE TABLE outbox (event text); CREATE PUBLICATION events FOR TABLE outbox"
SEND = "INSERT INTO outbox VALUES (%s)" if CONTROL else "SELECT pg_logical_emit_message(true, 'shop', %s::text)"
FEED = "SELECT data FROM pg_logical_slot_get_binary_changes('reader', NULL, NULL, 'proto_version', '1', 'publication_names', 'events', 'messages', 'true')"


def reprice(dsn: str, first: int) -> None:
    with connect(dsn) as conn:
        for price in range(first, first + EACH):
            with contextlib.suppress(psycopg.errors.SerializationFailure), conn.transaction():
                conn.execute(SEND, [f"price {price}"])
                conn.execute("UPDATE stock SET history = history || %s::int WHERE id = 1", [price])


with cluster("shared,s1", nodes=1) as c:
    node = c.primary("shared")
    connect(node["dsn"]).execute("ALTER SYSTEM SET wal_level = logical")
    c("dev", "stop", node["name"], "--dir", c.dir)
    c.start(node["name"])
    routers = c.routers()
    connect(routers[0]).execute(SCHEMA)
    c.split("stock", "stock", "s1")
    store = connect(c.primary("shared")["dsn"])
    store.execute("SELECT pg_create_logical_replication_slot('reader', 'pgoutput')")

    heat(routers[0])
    with ThreadPoolExecutor(CLIENTS) as pool:
        list(pool.map(lambda n: reprice(routers[n % 2], 100 * n), range(CLIENTS)))
    history, = connect(routers[0]).execute("SELECT history FROM stock WHERE id = 1").fetchone()
    store.execute("CHECKPOINT")  # so that the slot can read all of the log
    events = [int(price) for data, in store.execute(FEED) for price in re.findall(rb"price (\d+)$", data)]
    assert len(events) == len(history) > 0, (len(events), len(history))
    misplaced = sum(event != price for event, price in zip(events, history))
    verdict(not misplaced, f"expected {len(events)} events in the order of the row's updates, and {misplaced} are out of place")
