#!/usr/bin/python3
"""After --carry-feeds, TRUNCATE of a parent with its child in another store stops a subscriber that has the same foreign key, as one made from
pg_dump's schema has. It fails on the parent's half for ever, and gets no later change of that store.

Promise: docs/feeds.md, "The reader then gets every committed event"; it excuses only the order between stores.
Cause: exec.truncateAcross truncates the child's placeholder too, but the store does not publish that, so the feed has the parent alone.
CONTROL=1 moves both tables.
"""
import pathlib
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from feedkit import advised, logical, until
from rig import CONTROL, answer, connect, plain, verdict

TABLES = "CREATE TABLE lists (id int PRIMARY KEY); CREATE TABLE prices (id int PRIMARY KEY, list int REFERENCES lists)"

with logical("shared,s1", nodes=1) as c, plain(settings="-c wal_retrieve_retry_interval=500") as other:
    dsn = c.routers()[0]
    app, subscriber = connect(dsn), connect(other)
    app.execute(TABLES + "; INSERT INTO lists VALUES (1); INSERT INTO prices VALUES (1, 1)")
    subscriber.execute(TABLES)
    app.execute("CREATE PUBLICATION changes FOR ALL TABLES")
    subscriber.execute(f"CREATE SUBSCRIPTION warehouse CONNECTION '{dsn}' PUBLICATION changes")
    assert until(lambda: answer(subscriber, "SELECT bool_and(srsubstate = 'r') FROM pg_subscription_rel") == [(True,)])
    c("group", "create", "g", "--owner", "g", "--tables", "lists,prices" if CONTROL else "prices")
    c("move", "g", "--to", "s1")
    flip = c("flip", "g", "--carry-feeds")
    for sql in advised(flip.stdout + flip.stderr, dsn):
        subscriber.execute(sql)
    c("finish", "g", "--yes")
    if answer(app, "TRUNCATE lists, prices") == "ERROR 0A000" and not CONTROL:  # whose hint is this
        assert [answer(app, f"DELETE FROM {table}") for table in ("prices", "lists")] == ["DELETE 1"] * 2
    app.execute("INSERT INTO lists VALUES (2)")
    arrived = until(lambda: answer(subscriber, "TABLE lists") == [(2,)], 20)
    log = answer(subscriber, "SELECT pg_read_file('log')")[0][0]
    verdict(arrived, f"the next row arrived: {arrived}; the subscriber logged { {line.split('ERROR:')[1].strip() for line in log.splitlines() if 'ERROR:' in line} }")
