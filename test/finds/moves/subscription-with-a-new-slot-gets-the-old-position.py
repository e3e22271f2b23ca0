#!/usr/bin/python3
"""A subscription is left behind at a flip, and its publisher is then made anew at the same address, as by a dump and restore. The new owner subscribes afresh, disabled,
with a new slot of the default name, and enables that. It silently skips every change until the new publisher's log has passed the old one's. No fault is needed. Breaks T1 and F14.

Cause: cleave.left_subscriptions keeps a position for good, and knows a publisher only by its CONNECTION. cleave.resume_subscription sees that a slot is new only if
the statement that made it also enables it. CONTROL=1 enables it in that statement."""
import pathlib
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent))
from movekit import until
from rig import CONTROL, answer, cluster, connect, plain, verdict

TABLE = "CREATE TABLE event (id int PRIMARY KEY);"
PUBLISH, LOGICAL = TABLE + "CREATE PUBLICATION events FOR TABLE event", "-c wal_level=logical"

with cluster("shared,s1", nodes=1, routers=1) as c:
    db = connect(c.routers()[0])
    old, new = (connect(c.primary(store)["dsn"]) for store in ("shared", "s1"))
    db.execute(TABLE)
    c("group", "create", "g", "--owner", "g", "--tables", "event")
    with plain(settings=LOGICAL) as upstream, connect(upstream) as publisher:
        subscribe = f"CREATE SUBSCRIPTION events CONNECTION '{upstream}' PUBLICATION events WITH (copy_data = false, enabled = %s)"
        publisher.execute(PUBLISH)
        publisher.execute("SELECT pg_switch_wal()")
        old.execute(subscribe % "true")
        publisher.execute("INSERT INTO event VALUES (1)")
        assert until(lambda: answer(db, "TABLE event"), 120)
        c("move", "g", "--to", "s1")
        old.execute("ALTER SUBSCRIPTION events DISABLE")
        assert until(lambda: not answer(old, "SELECT 1 FROM pg_stat_subscription WHERE pid IS NOT NULL"), 120)
        c("flip", "g", "--force")
        old.execute("DROP SUBSCRIPTION events")
        c("finish", "g", "--yes")
    with plain(settings=LOGICAL) as upstream, connect(upstream) as publisher:
        publisher.execute(PUBLISH)
        new.execute(subscribe % CONTROL)
        new.execute("ALTER SUBSCRIPTION events ENABLE")
        publisher.execute("INSERT INTO event VALUES (2)")
        publisher.execute("SELECT pg_switch_wal(); CREATE TABLE filler AS SELECT generate_series(1, 50000)")
        publisher.execute("INSERT INTO event VALUES (3)")
        assert until(lambda: answer(db, "SELECT 1 FROM event WHERE id = 3"), 120)
        got = [n for n, in answer(db, "SELECT id FROM event ORDER BY 1")]
        verdict(got == [1, 2, 3], f"expected the rows 1 to 3, got {got}")
