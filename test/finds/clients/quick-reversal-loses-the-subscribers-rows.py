#!/usr/bin/python3
"""A group is flipped with --carry-feeds, and reversed with --carry-feeds before the subscriber's owner has run the first CREATE SUBSCRIPTION.
The reversal waits for that slot. The owner runs both statements as advised, cleave says that the reader has all, and every change between
the flip and the reversal is missing from the subscriber for good, with no error anywhere.

Promise: docs/feeds.md, "The reader then gets every committed event in order, over flips", and F1.
Cause: cleave.end_feeds drops the tables from the carried publication at the reversal. A subscription made afterwards lists no tables, so its
worker reads the slot, skips every change and confirms it. CONTROL=1 runs the first statement before the reversal.
"""
import pathlib
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from feedkit import Command, advised, logical, until
from rig import CONTROL, answer, connect, plain, verdict

TABLES = "CREATE TABLE customers (id int PRIMARY KEY); CREATE TABLE orders (id int PRIMARY KEY)"
ROWS = "SELECT array_agg(id ORDER BY id) FROM orders"

with logical("shared,s1", nodes=1) as c, plain(settings="-c wal_retrieve_retry_interval=500") as other:
    dsn = c.routers()[0]
    app, subscriber = connect(dsn), connect(other)

    def follow(done):
        print(*(line for line in (done.stdout + done.stderr).splitlines() if "has all" in line), sep="\n")
        for sql in advised(done.stdout + done.stderr, dsn):
            subscriber.execute(sql)

    app.execute(TABLES + "; INSERT INTO orders VALUES (1)")
    subscriber.execute(TABLES)
    app.execute("CREATE PUBLICATION changes FOR TABLE customers, orders")
    subscriber.execute(f"CREATE SUBSCRIPTION warehouse CONNECTION '{dsn}' PUBLICATION changes")
    assert until(lambda: answer(subscriber, "SELECT bool_and(srsubstate = 'r') FROM pg_subscription_rel") == [(True,)])
    c("group", "create", "g", "--owner", "g", "--tables", "orders")
    c("move", "g", "--to", "s1")
    flip = c("flip", "g", "--carry-feeds")
    app.execute("INSERT INTO orders VALUES (2)")
    if CONTROL:
        follow(flip)
    reversal = Command(c, "reverse", "g", "--carry-feeds")
    reversal.join(15)
    if not CONTROL:
        follow(flip)
    reversal.join()
    follow(reversal.done if reversal.done.returncode == 0 else c("reverse", "g", "--carry-feeds"))
    app.execute("INSERT INTO orders VALUES (3)")
    until(lambda: answer(subscriber, ROWS) == answer(app, ROWS), 20)
    verdict(answer(subscriber, ROWS) == answer(app, ROWS), f"the database has orders {answer(app, ROWS)}, and the subscriber {answer(subscriber, ROWS)}")
