#!/usr/bin/python3
"""The runbook's SQL that removes cleave, in a database with a publication FOR ALL TABLES. On PostgreSQL 15 it fails with 55000, so cleave cannot be removed.
On 18 (CLEAVE_PG_BIN) it succeeds and stops every subscriber for good: "logical replication target relation cleave.strays does not exist". Breaks U10,
catalog-edits.md ("Removal restores it") and feeds.md (every committed event arrives).

cleave.release_built_ins calls widen_publications FIRST, and then it and the event triggers write cleave's own tables, which are published by then.
CONTROL=1 publishes a list of tables.
"""
import sys

sys.dont_write_bytecode = True
from opskit import until, use_secret_file, with_settings
from rig import CONTROL, answer, cluster, connect, plain, verdict

REMOVAL = "DO $$ BEGIN SET LOCAL client_min_messages = warning; PERFORM cleave.release_built_ins(); DROP SCHEMA cleave CASCADE; END $$"  # the runbook's, after its checks

with cluster(nodes=1, routers=1) as c, plain() as other:
    use_secret_file(c, with_settings("shared", "{wal_level: logical}"))
    app, direct, subscriber = connect(c.routers()[0]), c.primary("shared")["dsn"], connect(other)
    for conn in app, subscriber:
        conn.execute("CREATE TABLE item (id int PRIMARY KEY)")
    app.execute("CREATE PUBLICATION everything FOR " + ("TABLE item" if CONTROL else "ALL TABLES"))
    subscriber.execute(f"CREATE SUBSCRIPTION copy CONNECTION '{direct}' PUBLICATION everything")
    app.execute("INSERT INTO item VALUES (1)")
    until(lambda: answer(subscriber, "TABLE item"))
    c("group", "create", "g", "--owner", "g", "--tables", "item")
    c("move", "g", "--to", "s1")
    c("abort", "g")
    status = c.status()
    for member in status["routers"] + status["coordinators"] + status["movers"]:
        c("dev", "stop", member["name"], "--dir", c.dir)
    removed = answer(connect(direct), REMOVAL)
    connect(direct).execute("INSERT INTO item VALUES (2)")
    until(lambda: len(answer(subscriber, "TABLE item")) == 2, 20, must=False)
    print(subscriber.execute(r"SELECT substring(pg_read_file('log'), 'ERROR[^\n]*')").fetchone()[0] or "")
    got, expected = (removed, answer(subscriber, "TABLE item")), ("DO", [(1,), (2,)])
    verdict(got == expected, f"the removal, and the subscriber's rows: expected {expected}, got {got}")
