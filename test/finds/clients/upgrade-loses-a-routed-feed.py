#!/usr/bin/python3
"""A feed that is read through a router outlasts an upgrade from store format 6, whose primary makes no slot cleave_keeper.
CONTROL=1 makes the same restarts with no change of version."""
import os

from feedkit import make_logical, until
import rig
from rig import CONTROL, answer, cluster, connect, plain, verdict

new = rig.CLEAVE
rig.CLEAVE = new if CONTROL else os.environ["CLEAVE_OF_FORMAT_6"]


def restart(*names):
    for name in names:
        c("dev", "stop", name, "--dir", c.dir)
    for name in names:
        c.start(name)
    assert until(lambda: c("status", "--check-members", check=False).returncode == 0, 120)


with cluster("shared", routers=1) as c, plain() as other:
    make_logical(c)
    dsn, subscriber, status = c.routers()[0], connect(other), c.status()
    subscriber.execute("CREATE TABLE item (id int PRIMARY KEY)")
    connect(dsn).execute("CREATE TABLE item (id int PRIMARY KEY); CREATE PUBLICATION p FOR TABLE item")
    subscriber.execute(f"CREATE SUBSCRIPTION copy CONNECTION '{c.primary('shared')['dsn']}' PUBLICATION p")
    rig.CLEAVE = new
    restart(*(m["name"] for kind in ("routers", "coordinators", "movers") for m in status[kind]))
    subscriber.execute(f"ALTER SUBSCRIPTION copy CONNECTION '{dsn}'")
    connect(dsn).execute("INSERT INTO item VALUES (1)")
    until(lambda: answer(subscriber, "TABLE item"))
    primary = c.primary("shared")["name"]
    for node in c.nodes("shared"):
        if node["name"] != primary:
            restart(node["name"])
    until(lambda: "logical slots" not in c("status").stdout, 200)
    restart()
    c("switchover", "shared")
    restart(primary)
    connect(dsn).execute("INSERT INTO item VALUES (2)")
    until(lambda: len(answer(subscriber, "TABLE item")) == 2, 30)
    got, slots = answer(subscriber, "TABLE item"), answer(connect(dsn), "SELECT slot_name FROM pg_replication_slots WHERE slot_type = 'logical'")
    verdict(got == [(1,), (2,)], f"expected the subscriber to have rows 1 and 2, got {got}; the slots are {slots}")
