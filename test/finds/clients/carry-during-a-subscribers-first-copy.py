#!/usr/bin/python3
"""`flip --carry-feeds` during a subscriber's first copy of a table tells it to make two subscriptions. If it does, every later row is applied twice.

Breaks F1 (every event once) and docs/feeds.md (the command says what the reader must do), although that page also says to drop a slot that is of no use.
Cause: feed.slotsSQL takes PostgreSQL's short-lived slot pg_N_sync_N_N for a reader, and Resume gives it a successor even though it has gone by then.
CONTROL=1 lets the first copy end before the flip."""
import re
import time

from feedkit import logical, until
from psycopg.conninfo import conninfo_to_dict
from rig import CONTROL, answer, connect, plain, verdict

with plain(settings="-c wal_retrieve_retry_interval=200ms -c wal_receiver_status_interval=1") as copy, logical("shared,s1", nodes=1) as c:
    dsn = c.routers()[0]
    app, subscriber = connect(dsn), connect(copy)
    app.execute("CREATE TABLE item AS SELECT generate_series(1, 100) id; CREATE PUBLICATION changes FOR TABLE item")
    subscriber.execute("CREATE TABLE item (id int CHECK (pg_sleep(0.07) IS NOT NULL))")  # stands for a large table
    c("group", "create", "g", "--owner", "g", "--tables", "item")
    c("move", "g", "--to", "s1")
    subscriber.execute(f"CREATE SUBSCRIPTION copy CONNECTION '{dsn}' PUBLICATION changes")
    assert until(lambda: answer(subscriber, "SELECT 1 FROM pg_subscription_rel WHERE srsubstate = 'r'") or not CONTROL and answer(app, "SELECT 1 FROM pg_replication_slots WHERE slot_name ~ '_sync_'"))
    for sql in re.findall("CREATE SUBSCRIPTION .*", c("flip", "g", "--carry-feeds", timeout=60).stdout):
        print(sql)
        subscriber.execute(sql.replace("USER:PASSWORD", "app:" + conninfo_to_dict(dsn)["password"]))
    app.execute("INSERT INTO item VALUES (101)")
    until(lambda: answer(subscriber, "SELECT 1 FROM item WHERE id = 101"))
    time.sleep(2)  # for a second copy of it
    got = len(answer(subscriber, "TABLE item"))
    verdict(got == 101, f"the table has 101 rows, and its subscriber {got}")
