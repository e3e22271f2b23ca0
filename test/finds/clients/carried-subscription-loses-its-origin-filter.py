#!/usr/bin/python3
# Needs the newer PostgreSQL.
"""A table is kept in step with another server both ways, by two subscriptions with `origin = none`. The operator flips it as docs/feeds.md says: takes the incoming
subscription along, and runs the line that --carry-feeds prints on the other server. That line makes a subscription with the default `origin = any`. So each row
that the other server writes comes back to it: doubled in a table with no key, and with a key the subscription stops on a conflict. No fault is needed.

Breaks docs/feeds.md (a reader gets what it got before) and the rule behind the promises.
"""
import os
import pathlib
import sys
import time

os.environ["CLEAVE_PG_BIN"] = os.environ["CLEAVE_NEWER_PG_BIN"]
sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from feedkit import advised, logical, until
from rig import CONTROL, connect, plain, verdict

with logical("shared,s1", nodes=1) as c, plain(settings="-c wal_level=logical -c wal_retrieve_retry_interval=200ms") as branch:
    router = c.routers()[0]
    ours, theirs = connect(router), connect(branch)
    for conn in ours, theirs:
        conn.execute("CREATE TABLE visits (who text); CREATE PUBLICATION visits FOR TABLE visits WITH (publish = insert)")
    theirs.execute(f"CREATE SUBSCRIPTION from_shop CONNECTION '{router}' PUBLICATION visits WITH (origin = none, copy_data = false)")
    old = connect(c.primary("shared")["dsn"])
    incoming = f"CREATE SUBSCRIPTION from_branch CONNECTION '{branch}' PUBLICATION visits WITH (origin = none, copy_data = false"
    old.execute(incoming + ")")
    rows = lambda conn: [who for who, in conn.execute("SELECT who FROM visits ORDER BY 1")]
    ours.execute("INSERT INTO visits VALUES ('a')")
    theirs.execute("INSERT INTO visits VALUES ('b')")
    assert until(lambda: rows(ours) == rows(theirs) == ["a", "b"])
    if not CONTROL:
        c("group", "create", "g", "--owner", "g", "--tables", "visits")
        c("move", "g", "--to", "s1")
        old.execute("ALTER SUBSCRIPTION from_branch DISABLE")
        time.sleep(2)
        flip = c("flip", "g", "--carry-feeds", "--force", check=False)
        if flip.returncode:
            verdict(True, f"the flip is refused: {flip.stderr}")
        position, = old.execute("SELECT pg_replication_origin_progress('pg_' || oid, true)::text FROM pg_subscription").fetchone()
        new = connect(c.primary("s1")["dsn"])
        new.execute(incoming + ", create_slot = false, enabled = false)")
        new.execute(f"SELECT pg_replication_origin_advance('pg_' || oid, '{position}') FROM pg_subscription")
        new.execute("ALTER SUBSCRIPTION from_branch ENABLE")
        for sql in advised(flip.stdout, router):
            theirs.execute(sql)
    theirs.execute("INSERT INTO visits VALUES ('c')")
    assert until(lambda: "c" in rows(ours))
    ours.execute("INSERT INTO visits VALUES ('d')")
    assert until(lambda: "d" in rows(theirs))
    verdict(rows(theirs) == list("abcd"), f"expected {list('abcd')} on the other server, got {rows(theirs)}")
