#!/usr/bin/python3
# Expected to fail, by a race.
"""Ids that are drawn under a hot row's lock show in order, also if a direct connection takes that lock in a table that a key refers to."""
from crowd import heat
from outbox import SCHEMA, page
from rig import CONTROL, cluster, connect, verdict

with cluster("shared", nodes=1) as c:
    router = c.routers()[0]
    connect(router).execute(SCHEMA + "CREATE TABLE carts (product int REFERENCES stock)")
    if not CONTROL:
        heat(router)
    got = page(router, "SELECT FROM stock WHERE id = 1 FOR UPDATE; INSERT INTO events DEFAULT VALUES", c.primary("shared")["dsn"])
    verdict(not any(got.values()), str(got))
