#!/usr/bin/python3
"""A subscription fills a group's table from a busy publisher. Whoever takes it along as `cleave flip` advises gets each row once.
KEY=1 gives the table a key. CONTROL=1 changes nothing.
"""
import os
import pathlib
import sys
import threading

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from common import until
from rig import answer, cluster, connect, plain, verdict


def publish():
    db, n = connect(upstream), 0
    while not stop.wait(1):  # a job that commits 1,000 rows, one by one
        db.execute(f"DO $$ BEGIN FOR n IN {n + 1}..{n + 1000} LOOP INSERT INTO event VALUES (n); COMMIT; END LOOP; END $$")
        n += 1000


with cluster("shared,s1", nodes=3, routers=1) as c, plain(settings="-c wal_level=logical") as upstream:
    db, publisher, stop = connect(c.routers()[0]), connect(upstream), threading.Event()
    for each in db, publisher:
        each.execute(f"CREATE TABLE event (id int {'PRIMARY KEY' * ('KEY' in os.environ)})")
    publisher.execute("CREATE PUBLICATION events FOR TABLE event; INSERT INTO event VALUES (0)")
    db.execute(f"CREATE SUBSCRIPTION events CONNECTION '{upstream}' PUBLICATION events")
    assert until(lambda: answer(db, "TABLE event"), 60)
    c("group", "create", "g", "--owner", "g", "--tables", "event")
    c("move", "g", "--to", "s1")
    if "origin" not in (advice := c("flip", "g", check=False).stderr):
        verdict(False, f"the advice leaves the position behind: {advice}")
    (load := threading.Thread(target=publish, daemon=True)).start()
    assert until(lambda: answer(db, "SELECT max(id) FROM event")[0][0] > 50, 60)
    db.execute("ALTER SUBSCRIPTION events DISABLE")
    assert until(lambda: c("flip", "g", "--force", check=False).returncode == 0, 60)
    old, new = (connect(c.primary(store)["dsn"]) for store in ("shared", "s1"))
    print("applied:", applied := answer(old, "SELECT pg_replication_origin_progress('pg_' || oid, true)::text FROM pg_subscription")[0][0],
          "slot:", answer(publisher, "SELECT confirmed_flush_lsn::text FROM pg_replication_slots"))
    new.execute(f"CREATE SUBSCRIPTION events CONNECTION '{upstream}' PUBLICATION events WITH (create_slot = false, copy_data = false, enabled = false)")
    new.execute("SELECT pg_replication_origin_advance('pg_' || oid, %s::pg_lsn) FROM pg_subscription", [applied])
    new.execute("ALTER SUBSCRIPTION events ENABLE")
    stop.set()
    load.join()
    publisher.execute("INSERT INTO event VALUES (-1)")
    until(lambda: answer(db, "SELECT min(id) FROM event") == [(-1,)], 120)
    expected, got = (answer(each, "SELECT count(*), count(DISTINCT id) FROM event")[0] for each in (publisher, db))
    verdict(got == expected, f"expected {expected[0]} rows, got {got[0]}, with {got[1]} different ids")
