#!/usr/bin/python3
"""A router that has not used a store knows that a group is moving from there, so it does not let a renamed enum value lose a write."""
import time

from common import stop
from rig import CONTROL, answer, cluster, connect, verdict

with cluster("shared,s1,s2", nodes=1) as c:
    dsns = c.routers()
    app = connect(dsns[0])
    app.execute("CREATE TYPE status AS ENUM ('new', 'paid'); CREATE TABLE totals (status status PRIMARY KEY, n int); INSERT INTO totals VALUES ('new', 0)")
    c.split("g", "totals", "s1")
    stop(c, "router-2")  # as good as a minute in which it does not use s1
    c.start("router-2")
    time.sleep(1)
    c("move", "g", "--to", "s2")
    c("pause", "g")  # the relay is behind
    time.sleep(1)
    app.execute("UPDATE totals SET n = 5")

    migrator = connect(dsns[1])
    if CONTROL:  # the router has used the table since the move began
        migrator.execute("SELECT FROM totals")
    if answer(migrator, "ALTER TYPE status RENAME VALUE 'new' TO 'pending'") == "ALTER TYPE":
        answer(migrator, "ALTER TYPE status ADD VALUE 'new'")  # without this the relay stops for good
    c("resume", "g")
    c("flip", "g", timeout=60)
    got = answer(app, "SELECT n FROM totals")
    verdict(got == [(5,)], f"5 was acknowledged, and after the flip there is {got}")
