#!/usr/bin/python3
"""A subscriber begins its first copy while `flip --carry-feeds` waits for an open transaction in the target. The flip does not wait for that copy, and says that the
reader "has all". The advised subscription skips updates and deletes of rows that are still being copied, with no error, so the subscriber is wrong for good.
With HOW=queued it has subscribed before the flip, but its copy has no slot yet, as when it waits for a worker or a lock. It then never gets the old rows.

Breaks F1, F3 and docs/feeds.md ("the flip waits for any subscriber's first copy").
Cause: Turn.Carry looks for pg_N_sync slots once, before makeSlot and the proof, which can take minutes. cleave.feeds_digest leaves them out, and enlist skips
those that end_feeds has seen. CONTROL=1 lets the copy end first."""
import os

from feedkit import Command, advised, logical, until
from rig import CONTROL, answer, connect, plain, verdict

QUEUED = os.environ.get("HOW") == "queued"
with plain(settings="-c wal_retrieve_retry_interval=200ms -c wal_receiver_status_interval=1") as copy, logical("shared,s1", nodes=1) as c:
    dsn = c.routers()[0]
    app, subscriber, job = connect(dsn), connect(copy), connect(copy if QUEUED else dsn)
    app.execute("""CREATE TABLE item (id int PRIMARY KEY, price int); INSERT INTO item SELECT generate_series(1, 100), 10; CREATE TABLE other (n int);
        CREATE PUBLICATION changes FOR TABLE item""")
    subscriber.execute(f"CREATE TABLE item (id int PRIMARY KEY, price int CHECK (pg_sleep({0 if QUEUED else 0.12}) IS NOT NULL))")  # stands for a large table
    c.split("h", "other", "s1")
    c("group", "create", "g", "--owner", "g", "--tables", "item")
    c("move", "g", "--to", "s1")
    subscribe = f"CREATE SUBSCRIPTION search CONNECTION '{dsn}' PUBLICATION changes"

    def copied():
        return answer(subscriber, "SELECT 1 FROM pg_subscription_rel JOIN pg_subscription s ON s.oid = srsubid WHERE srsubstate = 'r' AND subname = 'search'")

    if QUEUED:
        job.execute("BEGIN; CREATE INDEX ON item (price)")
        subscriber.execute(subscribe)
        if CONTROL:
            job.execute("COMMIT")
            assert until(copied)
        flip = Command(c, "flip", "g", "--carry-feeds")
        flip.join(10)
    else:
        job.execute("BEGIN; INSERT INTO other VALUES (1)")
        flip, target = Command(c, "flip", "g", "--carry-feeds"), connect(c.primary("s1")["dsn"])
        assert until(lambda: answer(target, "SELECT 1 FROM pg_replication_slots WHERE slot_name ~ '^cleave_feed'") or flip.done)
        subscriber.execute(subscribe)
        assert until(copied if CONTROL else lambda: answer(subscriber, "SELECT 1 FROM pg_stat_progress_copy WHERE tuples_processed > 0 OR bytes_processed > 0"))
    job.execute("COMMIT")
    flip.join(60)
    print("flip exits", flip.done.returncode, flip.done.stdout, "the first copy has ended:", bool(copied()))
    for sql in advised(flip.done.stdout, dsn):
        subscriber.execute(sql)
    app.execute("UPDATE item SET price = 99 WHERE id = 1; DELETE FROM item WHERE id = 2; INSERT INTO item VALUES (101, 10)")
    until(lambda: copied() and answer(subscriber, "SELECT 1 FROM item WHERE id = 101"), 20)
    expected, got = (answer(conn, "SELECT count(*), sum(price) FROM item") for conn in (app, subscriber))
    verdict(got == expected, f"the table's count and sum are {expected}, and its subscriber's {got}")
