#!/usr/bin/python3
"""After flip --carry-feeds, a REFRESH of a materialized view that moved with the group puts the view's rows into the first store's feed
FOR ALL TABLES, if the view is in a schema of its own (reports.totals). A subscriber has no such table, so it fails on that transaction
for ever, and gets no later change of any table that stayed.

Promise: docs/feeds.md, "The reader then gets every committed event in order, over flips". PostgreSQL never publishes a materialized view.
Cause: the mover copies the view back to the old owner after each REFRESH, and for that makes it a table (cleave.open_view). Logical decoding
goes by the catalog as of each change, so it finds a table in a published schema. cleave.list_schemas_of leaves that schema published,
since it looks only for relkind r and p. cleave.begin_refill has a guard against this, and the mover has none.
CONTROL=1 puts the view in the schema of the group's table.
"""
import pathlib
import sys
import time

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from feedkit import advised, logical, until
from rig import CONTROL, answer, connect, plain, verdict

VIEW = "public.totals" if CONTROL else "reports.totals"
TABLES = "CREATE TABLE customers (id int PRIMARY KEY); CREATE TABLE orders (id int PRIMARY KEY, customer int)"

with logical("shared,s1", nodes=1) as c, plain(settings="-c wal_retrieve_retry_interval=500") as other:
    dsn = c.routers()[0]
    app, subscriber = connect(dsn), connect(other)
    app.execute(TABLES + "; INSERT INTO customers VALUES (1); INSERT INTO orders VALUES (1, 1)")
    subscriber.execute(TABLES)
    app.execute(f"CREATE SCHEMA reports; CREATE MATERIALIZED VIEW {VIEW} AS SELECT customer, count(*) FROM orders GROUP BY 1")
    app.execute("CREATE PUBLICATION changes FOR ALL TABLES")
    subscriber.execute(f"CREATE SUBSCRIPTION warehouse CONNECTION '{dsn}' PUBLICATION changes")
    assert until(lambda: answer(subscriber, "SELECT bool_and(srsubstate = 'r') FROM pg_subscription_rel") == [(True,)])
    c("group", "create", "g", "--owner", "g", "--tables", "orders")
    c("move", "g", "--to", "s1")
    flip = c("flip", "g", "--carry-feeds")
    for sql in advised(flip.stdout + flip.stderr, dsn):
        subscriber.execute(sql)

    def arrives(key):
        app.execute("INSERT INTO customers VALUES (%s)", [key])
        return bool(until(lambda: answer(subscriber, "SELECT id FROM customers WHERE id = %s", [key]), 20))

    assert arrives(2)
    app.execute(f"REFRESH MATERIALIZED VIEW {VIEW}")
    time.sleep(5)  # for the mover
    arrived = arrives(3)
    log = answer(subscriber, "SELECT pg_read_file('log')")[0][0]
    errors = [line.split("ERROR:")[1].strip() for line in log.splitlines() if "ERROR:" in line]
    verdict(arrived, f"the next customer reached the subscriber: {arrived}; it logged {len(errors)} errors {set(errors) or ''}")
