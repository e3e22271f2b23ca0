#!/usr/bin/python3
"""In a transaction that has read a moved table, pg_current_wal_lsn() and the functions on slots run in that table's store, while
pg_replication_slots shows the first store's. So the position is another log's, a new slot is made where the client cannot see it and
keeps that store's log, and a reader that polls by SQL is told that its slot does not exist.

Promise: T1, and docs/feeds.md (what is made through a router is the first store's). Another input of outbox-messages-leave-the-feed-at-a-flip.
Cause: analyze gives these functions no trait, so state.route takes NearestStore. CONTROL=1 reads the table that has stayed.
"""
import pathlib
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from feedkit import logical
from rig import CONTROL, answer, connect, verdict

with logical("shared,s1", nodes=1) as c:
    app = connect(c.routers()[0])
    app.execute("CREATE TABLE customers (id int PRIMARY KEY); CREATE TABLE orders (id int PRIMARY KEY)")
    c.split("g", "orders", "s1")
    app.execute("INSERT INTO customers SELECT generate_series(1, 200000)")
    app.execute("SELECT pg_create_logical_replication_slot('audit', 'test_decoding')")

    def after_a_read(sql):
        app.execute(f"BEGIN; SELECT FROM {'customers' if CONTROL else 'orders'} LIMIT 1")
        got = answer(app, sql)
        app.execute("COMMIT")
        return got

    earlier = answer(app, "SELECT pg_current_wal_lsn()")[0][0]
    advanced = after_a_read(f"SELECT pg_current_wal_lsn() >= '{earlier}'")
    polled = after_a_read("SELECT count(*) >= 0 FROM pg_logical_slot_get_changes('audit', NULL, NULL)")
    after_a_read("SELECT pg_create_logical_replication_slot('search', 'pgoutput')")
    listed = answer(app, "SELECT count(*) = 1 FROM pg_replication_slots WHERE slot_name = 'search'")
    verdict(advanced == polled == listed == [(True,)], f"the log has not gone back: {advanced}; the poll gave {polled}; the new slot is listed: {listed}")
