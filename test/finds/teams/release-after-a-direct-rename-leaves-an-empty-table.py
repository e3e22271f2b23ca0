#!/usr/bin/python3
"""A team whose application is connected straight to its store (step 1 of "Let a team take its store") renames one of its tables there. `cleave release` succeeds,
and leaves the old name behind. After the next `cleave reconcile` the routers answer for it from its empty placeholder. With OTHER=1, which has another group flipped to a third store,
that read is refused, but every CREATE TABLE in the cluster fails with 23503 on cleave.members. Breaks T1 and deploy.md ("Each side loses the other's tables").

seed.Release finds the cluster's placeholders by the names that the LEAVING store has, and does not look for direct DDL. cleave.forget_group skips the names that
it cannot find, and deletes the group, while cleave.placed still has the old table. CONTROL=1 renames it through a router.
"""
import os
import sys

sys.dont_write_bytecode = True
from opskit import own_file, release
from rig import CONTROL, answer, cluster, connect, verdict

with cluster("shared,s1,s2", nodes=1, routers=1) as c:
    app = connect(c.routers()[0])
    app.execute("CREATE TABLE mail AS SELECT 1 AS id; CREATE TABLE orders (id int)")
    c.split("mail", "mail", "s1")
    if os.environ.get("OTHER") == "1":
        c.split("orders", "orders", "s2", finish=False)
    (app if CONTROL else connect(c.primary("s1")["dsn"])).execute("ALTER TABLE mail RENAME TO message")
    with own_file(c, "s1") as theirs:
        if release(c, theirs):
            verdict(True, "the release was refused")
        if os.environ.get("OTHER") != "1":
            c("reconcile")
        got, expected = [answer(app, "SELECT count(*) FROM mail"), answer(app, "CREATE TABLE refund (id int)")], ["ERROR 42P01", "CREATE TABLE"]
        verdict(got == expected, f"expected {expected}, got {got}")
