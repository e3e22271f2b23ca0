#!/usr/bin/python3
# Expected to fail.
"""Each transaction changes one hot row, and then inserts into a published table of another store, which hot_rows.merge_in_feeds lists. While no
coordinator runs, that table's feed now and then has a later batch's events ahead of an earlier one's, and so not in the order of the row's updates.
It is a race, which the script widens by pausing each router for 20 ms at a time. Breaks F10 and C10.

Each router then batches by itself (H27), and orders only its own batches (order in hot/batch/order.go). A batch passes its barrier before its
turn (attempt in run.go), so it does not follow another router's that has the row in between. Only a careful batch passes a second one,
and a batch with no ids does not notice that the row has changed.

CONTROL=1 leaves the coordinators running.
"""
import signal
import time
from concurrent.futures import ThreadPoolExecutor

import psycopg
from crowd import STOCK, heat
from rig import CONTROL, cluster, connect, send, verdict

CLIENTS, EACH, ROUNDS, LONGEST = 8, 40, 30, 40
SCHEMA = STOCK + "ALTER TABLE stock ADD history int[] DEFAULT '{}'; CREATE TABLE outbox (id uuid PRIMARY KEY DEFAULT gen_random_uuid(), n int)"
FEED = "SELECT data FROM pg_logical_slot_get_binary_changes('reader', NULL, NULL, 'proto_version', '1', 'publication_names', 'events')"


def write(dsn: str, first: int) -> None:
    with connect(dsn) as conn:
        for n in range(first, first + EACH):
            try:
                with conn.transaction():
                    conn.execute("UPDATE stock SET history = history || %s::int WHERE id = 1", [n])
                    conn.execute("INSERT INTO outbox (n) VALUES (%s)", [n])
            except psycopg.errors.SerializationFailure:
                pass


with cluster("shared,s1", nodes=1) as c, ThreadPoolExecutor(CLIENTS) as pool:
    c.configure("hot_rows: {merge_in_feeds: [outbox]}")
    node = c.primary("s1")
    connect(node["dsn"]).execute("ALTER SYSTEM SET wal_level = logical")
    c("dev", "stop", node["name"], "--dir", c.dir)
    c.start(node["name"])
    routers = c.routers()
    admin = connect(routers[0])
    admin.execute(SCHEMA)
    c.split("events", "outbox", "s1")
    store = connect(c.primary("s1")["dsn"])
    store.execute("CREATE PUBLICATION events FOR TABLE outbox")
    store.execute("SELECT pg_create_logical_replication_slot('reader', 'pgoutput')")
    for coordinator in [] if CONTROL else c.status()["coordinators"]:
        c("dev", "stop", coordinator["name"], "--dir", c.dir)
    for router in routers:
        heat(router)

    checked, deadline = 0, time.monotonic() + LONGEST
    for number in range(ROUNDS):
        pids = [c.pids(router["name"]) for router in c.status()["routers"]]
        writers = [pool.submit(write, routers[n % 2], 100 * n) for n in range(CLIENTS)]
        while not all(writer.done() for writer in writers):
            pids.reverse()
            try:
                send(pids[0], signal.SIGSTOP)
                time.sleep(0.02)
            finally:
                send(pids[0], signal.SIGCONT)
            time.sleep(0.01)
        for writer in writers:
            writer.result()
        history, _ = admin.execute("SELECT history, (SELECT count(*) FROM outbox) FROM stock WHERE id = 1").fetchone()
        admin.execute("UPDATE stock SET history = '{}' WHERE id = 1")
        store.execute("CHECKPOINT")  # so that the slot can read all of the log
        events = [int(data[54:]) for data, in store.execute(FEED) if data[:1] == b"I"]
        assert sorted(events) == sorted(history), (len(events), len(history))
        if number and (misplaced := [i for i, n in enumerate(events) if n != history[i]]):  # the first round only warms up
            at = slice(misplaced[0], misplaced[0] + 6)
            verdict(False, f"expected the row's order {history[at]}, got {events[at]}, after {checked + misplaced[0]} events")
        checked += len(events)
        if time.monotonic() > deadline:
            break
    verdict(True, f"all {checked} events came in the order of the row's updates")
