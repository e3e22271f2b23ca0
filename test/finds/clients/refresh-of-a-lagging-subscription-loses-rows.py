#!/usr/bin/python3
"""A subscriber is behind at a flip --carry-feeds, and runs its routine ALTER SUBSCRIPTION ... REFRESH PUBLICATION (as for new partitions) before it
has caught up. It then skips all the group's changes that it had yet to apply. cleave says that the reader has all.

Promise: docs/feeds.md, "The reader then gets every committed event in order, over flips", and F1. Nothing warns against a refresh.
Cause: as in quick-reversal-loses-the-subscribers-rows.py, cleave.end_feeds drops the tables from the publication before its readers have
their changes, so the refresh drops them from the subscription. CONTROL=1 leaves the refresh out.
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
    app, subscriber, job = connect(dsn), connect(other), connect(other)
    app.execute(TABLES + "; INSERT INTO orders VALUES (1)")
    subscriber.execute(TABLES)
    app.execute("CREATE PUBLICATION changes FOR ALL TABLES")
    subscriber.execute(f"CREATE SUBSCRIPTION warehouse CONNECTION '{dsn}' PUBLICATION changes")
    assert until(lambda: answer(subscriber, "SELECT bool_and(srsubstate = 'r') FROM pg_subscription_rel") == [(True,)])
    c("group", "create", "g", "--owner", "g", "--tables", "orders")
    c("move", "g", "--to", "s1")
    job.execute("BEGIN; CREATE INDEX ON customers (id)")  # which the subscription waits for
    app.execute("INSERT INTO customers VALUES (1)")
    app.execute("INSERT INTO orders VALUES (2)")
    flip = Command(c, "flip", "g", "--carry-feeds")
    flip.join(15)
    if not CONTROL:
        subscriber.execute("ALTER SUBSCRIPTION warehouse REFRESH PUBLICATION")
    job.execute("COMMIT")
    flip.join()
    said = flip.done.stdout + flip.done.stderr
    print(*(line for line in said.splitlines() if "has all" in line), sep="\n")
    for sql in advised(said, dsn):
        if answer(subscriber, sql) == "ERROR P0001":
            verdict(False, "the refresh has taken the table away, so that it must be copied afresh")
    app.execute("INSERT INTO orders VALUES (3)")
    until(lambda: answer(subscriber, ROWS) == answer(app, ROWS), 20)
    verdict(answer(subscriber, ROWS) == answer(app, ROWS) or flip.done.returncode != 0,
            f"the flip ended with {flip.done.returncode}; the database has orders {answer(app, ROWS)}, and the subscriber {answer(subscriber, ROWS)}")
