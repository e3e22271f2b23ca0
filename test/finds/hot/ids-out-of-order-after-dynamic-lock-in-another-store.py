#!/usr/bin/python3
"""Ids show in order, also if a rival locks the hot row by dynamic SQL whose texts show no lock, and draws its id in another store."""
from crowd import heat
from outbox import SCHEMA, page
from rig import CONTROL, cluster, connect, verdict

with cluster("shared,s1", nodes=1, routers=1) as c:
    router = c.routers()[0]
    connect(router).execute(SCHEMA + "CREATE TABLE carts (product int REFERENCES stock)")
    c.split("g", "events", "s1")
    if not CONTROL:
        heat(router)
    got = page(router, "BEGIN; DO $$ BEGIN EXECUTE 'SELECT FROM stock WHERE id = 1 FOR ' || 'UPDATE'; END $$; INSERT INTO events DEFAULT VALUES; COMMIT")
    verdict(not any(got.values()), str(got))
