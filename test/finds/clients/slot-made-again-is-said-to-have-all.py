#!/usr/bin/python3
"""`flip --carry-feeds` waits for a stopped subscriber. The operator interrupts it, and the subscriber is dropped and made again under its name, with a first copy.
That copy leaves out the group, which the old store no longer publishes. `cleave feeds` then says that the reader "has all" and needs no first copy. It lacks events.

Breaks F1, F3 and docs/feeds.md ("If either store loses a slot meanwhile, the command fails").
Cause: Feed.look heeds `younger` only after a failover, so on one timeline a new slot's position counts as confirmed. CONTROL=1 enables the old subscription instead."""
import signal
import subprocess

from feedkit import advised, logical, until
from rig import CLEAVE, CONTROL, answer, connect, plain, verdict

with plain(settings="-c wal_retrieve_retry_interval=200ms -c wal_receiver_status_interval=1") as copy, logical("shared,s1", nodes=1) as c:
    dsn = c.routers()[0]
    app, subscriber = connect(dsn), connect(copy)
    app.execute("CREATE TABLE item (id int PRIMARY KEY); CREATE PUBLICATION changes FOR TABLE item")
    subscriber.execute("CREATE TABLE item (id int PRIMARY KEY)")
    subscriber.execute(subscribe := f"CREATE SUBSCRIPTION search CONNECTION '{dsn}' PUBLICATION changes")
    c("group", "create", "g", "--owner", "g", "--tables", "item")
    c("move", "g", "--to", "s1")
    assert until(lambda: answer(subscriber, "SELECT 1 FROM pg_subscription_rel WHERE srsubstate = 'r'"))
    subscriber.execute("ALTER SUBSCRIPTION search DISABLE")
    assert until(lambda: not answer(subscriber, "SELECT 1 FROM pg_stat_subscription WHERE pid IS NOT NULL"))
    app.execute("INSERT INTO item VALUES (1)")
    flip = subprocess.Popen([CLEAVE, "flip", "g", "--carry-feeds"], env=c.env)
    until(lambda: not answer(app, "TABLE pg_publication_tables"))
    until(lambda: flip.poll() is not None, 4)
    flip.send_signal(signal.SIGINT)
    flip.wait(20)
    for sql in ["ALTER SUBSCRIPTION search ENABLE"] if CONTROL else ["DROP SUBSCRIPTION search", subscribe]:
        subscriber.execute(sql)
    done = c("feeds", "g", check=False, timeout=60)
    print("feeds exits", done.returncode, done.stdout, done.stderr[-300:])
    for sql in advised(done.stdout, dsn):
        subscriber.execute(sql)
    app.execute("INSERT INTO item VALUES (2)")
    until(lambda: answer(subscriber, "SELECT 1 FROM item WHERE id = 2"), 10)
    got = answer(subscriber, "TABLE item ORDER BY 1")
    verdict("has all" not in done.stdout or got == [(1,), (2,)], f"the subscriber has {got} of rows 1 and 2")
