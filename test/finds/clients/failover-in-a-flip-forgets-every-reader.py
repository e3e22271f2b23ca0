#!/usr/bin/python3
"""The old owner's primary is killed in `flip --carry-feeds`, just after the hand-over. The command succeeds, names no reader, and drops the slot that kept the new
owner's changes. The subscriber reconnects to its old slot with no error, and never gets another event of the group. `status` and `feeds` say nothing.

Breaks F1, F3, F9 and docs/feeds.md ("every committed event in order, over flips and failovers").
Cause: cleave.end_feeds lists the readers from pg_replication_slots. The mover runs it on the new primary before cleave.keep_slots has made the slots again,
which takes as long as decoding the last minute's log. CONTROL=1 kills the primary once the old copy is retired."""
import os
import signal

from feedkit import Command, advised, logical, until
from rig import CONTROL, answer, connect, family, having_title, plain, send, verdict

with plain(settings="-c wal_retrieve_retry_interval=200ms -c wal_receiver_status_interval=1") as copy, logical("shared,s1") as c:
    dsn = c.routers()[0]
    app, subscriber = connect(dsn), connect(copy)
    app.execute("CREATE TABLE item (id int PRIMARY KEY); CREATE TABLE other (n int); INSERT INTO item VALUES (1); CREATE PUBLICATION changes FOR TABLE item")
    subscriber.execute("CREATE TABLE item (id int PRIMARY KEY)")
    subscriber.execute(f"CREATE SUBSCRIPTION search CONNECTION '{dsn}' PUBLICATION changes")
    c("group", "create", "g", "--owner", "g", "--tables", "item")
    c("move", "g", "--to", "s1")
    assert until(lambda: answer(subscriber, "SELECT 1 FROM pg_subscription_rel WHERE srsubstate = 'r'"))
    app.execute(f"INSERT INTO other SELECT generate_series(1, {os.environ.get('ROWS', 1000000)})")  # the store's other work in the last minute
    node = c.primary("shared")
    watcher = connect(node["dsn"])
    flip = Command(c, "flip", "g", "--carry-feeds")
    pids = family(node["pid"])
    pids = having_title(pids, "walsender") + pids
    while flip.is_alive() and (state := watcher.execute("SELECT state FROM cleave.authority WHERE group_id = 1").fetchone()[0]) not in ("follower", "follower" if CONTROL else "handed"):
        pass
    send(pids, signal.SIGKILL)
    print("killed", node["name"], "in state", state)
    flip.join(90)
    print("flip exits", flip.done.returncode, flip.done.stdout, flip.done.stderr[-300:])
    again = c("feeds", "g", check=False, timeout=60)
    print("feeds exits", again.returncode, again.stdout, again.stderr[-300:])
    for sql in advised(flip.done.stdout + again.stdout, dsn):
        subscriber.execute(sql)
    connect(dsn).execute("INSERT INTO item VALUES (2)")
    got = until(lambda: answer(subscriber, "SELECT 1 FROM item WHERE id = 2"), 8)
    for store in "shared", "s1":
        print(store, answer(connect(c.primary(store)["dsn"]), "SELECT slot_name, active FROM pg_replication_slots WHERE plugin IS NOT NULL"))
    print("status ends:", c("status", check=False).stdout.strip().split("\n\n")[-1])
    verdict(bool(got) or "afresh" in flip.done.stderr + again.stderr, f"the subscriber has {answer(subscriber, 'TABLE item')} of rows 1 and 2")
