#!/usr/bin/python3
"""After a flip, the new owner subscribes with another CONNECTION, as with its team's own password. Two correct ways get 55000. If the old subscription had applied
nothing but its first copy, the hint says to advance the origin to 0/0, which changes nothing. And one that makes a new slot by `create_slot = true` leaves that
slot in the publisher, where it keeps the log and fails the next try. No fault is needed. Breaks F14.

Cause: cleave.resume_subscription compares 0/0 with an origin's null, and takes the word create_slot in a statement to mean false. CONTROL=1 keeps the CONNECTION."""
import pathlib
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent))
from movekit import until
from rig import CONTROL, answer, cluster, connect, plain, verdict

with cluster("shared,s1", nodes=1, routers=1) as c, plain(settings="-c wal_level=logical") as upstream:
    db, publisher = connect(c.routers()[0]), connect(upstream)
    old, new = (connect(c.primary(store)["dsn"]) for store in ("shared", "s1"))
    for name in "quiet", "busy":
        db.execute(f"CREATE TABLE {name} (id int)")
        publisher.execute(f"CREATE TABLE {name} (id int); CREATE PUBLICATION {name} FOR TABLE {name}")
        old.execute(f"CREATE SUBSCRIPTION {name} CONNECTION '{upstream}' PUBLICATION {name} WITH (copy_data = false)")
    publisher.execute("INSERT INTO busy VALUES (1)")
    assert until(lambda: answer(db, "TABLE busy") and len(answer(old, "TABLE pg_replication_origin_status")) == 2, 120)
    c("group", "create", "g", "--owner", "g", "--tables", "quiet,busy")
    c("move", "g", "--to", "s1")
    old.execute("ALTER SUBSCRIPTION quiet DISABLE; ALTER SUBSCRIPTION busy DISABLE")
    assert until(lambda: not answer(old, "SELECT 1 FROM pg_stat_subscription WHERE pid IS NOT NULL"), 120)
    c("flip", "g", "--force")
    old.execute("DROP SUBSCRIPTION busy")
    other = upstream if CONTROL else upstream + "?connect_timeout=60"
    new.execute(f"CREATE SUBSCRIPTION quiet CONNECTION '{other}' PUBLICATION quiet WITH (create_slot = false, copy_data = false, enabled = false)")
    new.execute("SELECT pg_replication_origin_advance('pg_' || oid, '0/0') FROM pg_subscription")
    got = [answer(new, "ALTER SUBSCRIPTION quiet ENABLE"),
           answer(new, f"CREATE SUBSCRIPTION busy CONNECTION '{other}' PUBLICATION busy WITH (create_slot = true, copy_data = false)")]
    verdict(got == ["ALTER SUBSCRIPTION", "CREATE SUBSCRIPTION"], f"expected both to start, got {got}")
