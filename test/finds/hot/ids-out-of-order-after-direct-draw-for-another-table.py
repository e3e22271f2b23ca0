#!/usr/bin/python3
# Expected to fail.
"""Ids show in order, also if a direct client locks a hot row that a key refers to, and draws from the checkout's sequence for an unrelated table."""
from crowd import SELL, Client, heat
from outbox import SCHEMA
from rig import CONTROL, cluster, connect, verdict

IDS = "SELECT id FROM (TABLE events UNION ALL TABLE imports) ids"

with cluster("shared", nodes=1, routers=1) as c:
    router = c.routers()[0]
    connect(router).execute(SCHEMA + "CREATE TABLE carts (product int REFERENCES stock); CREATE TABLE imports (id bigint)")
    if not CONTROL:
        heat(router)
    shopper, rival, reader = Client(router), Client(c.primary("shared")["dsn"]), Client(router)
    for sql in ("BEGIN", SELL, "INSERT INTO events DEFAULT VALUES RETURNING id"):
        shopper(sql).result()
    done = rival("SELECT FROM stock WHERE id = 1 FOR UPDATE; INSERT INTO imports VALUES (nextval('events_id_seq'))", 3)
    seen = reader(IDS).result()
    shopper("COMMIT").result()  # a 40001 would be right here
    done.result()
    seen += reader(f"{IDS} WHERE id > {max(seen)[0]}").result()
    missed = len(reader(IDS).result()) - len(seen)
    verdict(not missed, f"a reader that pages by id has missed {missed}")
