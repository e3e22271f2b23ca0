#!/usr/bin/python3
"""After a carried flip has been reversed, a table that leaves or joins the group is in both publications. The subscriber applies each change twice:
a table with no key gets doubled rows, and one with a key stops a subscription for good with 23505.

Breaks F1 (old and new slot together give every event once) and docs/feeds.md. No command warns.
Cause: cleave.unpublished goes by a table's present group (gone, only_group), and fill_publications never takes a table out of the publication that had it.
CONTROL=1 leaves the change of the group out."""
import re
import time

from feedkit import logical, until
from psycopg.conninfo import conninfo_to_dict
from rig import CONTROL, answer, connect, plain, verdict

with plain(settings="-c wal_retrieve_retry_interval=200ms -c wal_receiver_status_interval=1") as copy, logical("shared,s1", nodes=1) as c:
    dsn = c.routers()[0]
    app, subscriber = connect(dsn), connect(copy)
    for conn in app, subscriber:
        conn.execute("CREATE TABLE stays (n int); CREATE TABLE leaves (n int); CREATE TABLE joins (n int)")
    app.execute("CREATE PUBLICATION changes FOR ALL TABLES")
    subscriber.execute(f"CREATE SUBSCRIPTION copy CONNECTION '{dsn}' PUBLICATION changes WITH (copy_data = false)")
    c("group", "create", "g", "--owner", "g", "--tables", "stays,leaves")
    c("move", "g", "--to", "s1")
    for step in "flip", "reverse":
        sql, = re.findall("CREATE SUBSCRIPTION .*", c(step, "g", "--carry-feeds").stdout)
        subscriber.execute(sql.replace("USER:PASSWORD", "app:" + conninfo_to_dict(dsn)["password"]))
    c("abort", "g")
    if not CONTROL:
        print(c("group", "create", "g", "--replace", "--owner", "g", "--tables", "stays,joins").stdout)
    for conn in app, subscriber:
        conn.execute("CREATE TABLE later (n int)")
    for name, in answer(subscriber, "SELECT subname FROM pg_subscription"):  # as after any new table
        subscriber.execute(f"ALTER SUBSCRIPTION {name} REFRESH PUBLICATION")
    time.sleep(3)
    app.execute("INSERT INTO stays VALUES (1); INSERT INTO leaves VALUES (1); INSERT INTO joins VALUES (1)")
    until(lambda: answer(subscriber, "SELECT 1 FROM stays, leaves, joins"))
    time.sleep(4)  # for a second copy
    got = {table: len(answer(subscriber, f"TABLE {table}")) for table in ("stays", "leaves", "joins")}
    verdict(set(got.values()) == {1}, f"each table has one row, and the subscriber has {got}; warnings: {c.status()['warnings']}")
