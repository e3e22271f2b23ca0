#!/usr/bin/python3
# Expected to fail.
"""CREATE TABLESPACE through a router succeeds in the first store and fails in a later one, whose machine cannot use that directory. Here that is because both
stores share it. The client gets 08007, after which a statement is "on every store or on none", but the tablespace is in the first store alone, for good. The
catalog shows it, a table in it gets 42704 "does not exist", repeating the statement gets 42710 "already exists", and `cleave reconcile` says that the stores agree.
CONTROL=1 gives each store a directory of its own, by an in-place tablespace.

Breaks T5 and M1. Cause: router/ddl/steps.go, runOnEach, commits in one store after another, and undoes nothing if a later store refuses.
"""
import os
import shutil
import tempfile

from archivekit import say, until
from rig import CONTROL, answer, cluster, connect, verdict

with tempfile.TemporaryDirectory() as folder, cluster(nodes=1, routers=1) as c:
    if os.geteuid() == 0:
        shutil.chown(folder, "postgres")
    app = connect(c.routers()[0])
    app.execute("CREATE TABLE orders (id int PRIMARY KEY)")
    c.split("orders", "orders", "s1")
    if CONTROL:
        app.execute("SET allow_in_place_tablespaces = on")
    create = f"CREATE TABLESPACE fast LOCATION '{'' if CONTROL else folder}'"
    got = answer(app, create)
    stores = [connect(c.primary(name)["dsn"]) for name in ("shared", "s1")]

    def has():
        return [answer(conn, "SELECT count(*) FROM pg_tablespace WHERE spcname = 'fast'") == [(1,)] for conn in stores]

    until(lambda: len(set(has())) == 1, 15, must=False)
    left = has()
    say("a table there:", answer(app, "CREATE TABLE t () TABLESPACE fast"), "; again:", answer(app, create))
    verdict(len(set(left)) == 1, f"expected the tablespace in both stores or in neither, got {got} and {left}")
