#!/usr/bin/python3
"""Each transaction changes one product's row, and then writes an event to a published outbox that has moved to another store. The row's lock
orders those events in one PostgreSQL. Once the row is hot, the outbox's feed has them in another order, so a reader that applies them
ends with a value that the row does not have. That takes no fault and no setting. It also happens under hot_rows.merge_in_feeds,
to a transaction with an insert that is not deferred. Breaks F1, F10, C10 and the contract's clause 6.

The outbox's insert runs as a branch, and the update is still batched (branchOut in router/deferral/branch.go). Only a branch that has drawn
from a sequence gets a rank (rankBranches). Routers finish the others of a batch all at once, whether or not a feed reads them.

CONTROL=1 lists the product's table in hot_rows.off, so that nothing is batched.
"""
from concurrent.futures import ThreadPoolExecutor

import psycopg
from crowd import STOCK, heat
from rig import CONTROL, cluster, connect, verdict

CLIENTS, EACH = 12, 25
SCHEMA = STOCK + """ALTER TABLE stock ADD price int, ADD history int[] DEFAULT '{}';
    CREATE TABLE outbox (id uuid PRIMARY KEY DEFAULT gen_random_uuid(), price int)"""
WRITES = ["UPDATE stock SET price = %(price)s, history = history || %(price)s::int WHERE id = 1", "INSERT INTO outbox (price) VALUES (%(price)s)"]
FEED = "SELECT data FROM pg_logical_slot_get_binary_changes('reader', NULL, NULL, 'proto_version', '1', 'publication_names', 'events')"


def reprice(dsn: str, first: int) -> None:
    with connect(dsn) as conn:
        for price in range(first, first + EACH):
            try:
                with conn.transaction():
                    for sql in WRITES[::-1] if first // 100 % 4 < 2 else WRITES:  # the event may come first
                        conn.execute(sql, {"price": price})
            except psycopg.errors.SerializationFailure:
                pass


with cluster("shared,s1", nodes=1) as c:
    if CONTROL:
        c.configure("hot_rows: {off: [stock]}")
    node = c.primary("s1")
    connect(node["dsn"]).execute("ALTER SYSTEM SET wal_level = logical")
    c("dev", "stop", node["name"], "--dir", c.dir)
    c.start(node["name"])
    routers = c.routers()
    connect(routers[0]).execute(SCHEMA)
    c.split("events", "outbox", "s1")
    store = connect(c.primary("s1")["dsn"])
    store.execute("CREATE PUBLICATION events FOR TABLE outbox")
    store.execute("SELECT pg_create_logical_replication_slot('reader', 'pgoutput')")

    heat(routers[0])
    with ThreadPoolExecutor(CLIENTS) as pool:
        list(pool.map(lambda n: reprice(routers[n % 2], 100 * n), range(CLIENTS)))
    history, stored = connect(routers[0]).execute("SELECT history, (SELECT count(*) FROM outbox) FROM stock WHERE id = 1").fetchone()
    store.execute("CHECKPOINT")  # so that the slot can read all of the log
    events = [int(data[54:]) for data, in store.execute(FEED) if data[:1] == b"I"]
    assert len(events) == len(history) == stored > 0, (len(events), len(history), stored)
    misplaced = [i for i, price in enumerate(events) if price != history[i]]
    if not misplaced:
        verdict(True, f"all {len(events)} events came in the order of the row's updates")
    at = slice(misplaced[0], misplaced[0] + 5)
    verdict(False, f"expected the prices in the row's order {history[at]}, got {events[at]}; {len(misplaced)} of {len(events)} events are out of place")
