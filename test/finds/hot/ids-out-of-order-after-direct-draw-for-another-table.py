#!/usr/bin/python3
"""Ids show in order, also if a direct client locks a hot row that a key refers to, and draws from the checkout's sequence for an unrelated table."""
from crowd import Client, deferred, heat
from outbox import SCHEMA
from rig import CONTROL, cluster, connect, verdict

IDS = "SELECT id FROM (TABLE events UNION ALL TABLE imports) ids"
DRAW = "INSERT INTO imports VALUES (nextval('events_id_seq'))"
RIVALS = {
    "a statement that was planned before the sale": "EXECUTE draw",
    "an insert": DRAW,
    "an update": "UPDATE imports SET id = nextval('events_id_seq') WHERE id = 0",
    "a sequence that no text names": "DO $$ DECLARE n bigint := nextval('events' || '_id_seq'); BEGIN INSERT INTO imports VALUES (n); END $$",
}

with cluster("shared", nodes=1, routers=1) as c:
    router = c.routers()[0]
    connect(router).execute(SCHEMA + """CREATE TABLE carts (product int REFERENCES stock); CREATE TABLE imports (id bigint); INSERT INTO imports VALUES (0);
        INSERT INTO stock SELECT generate_series(2, 9), 1000""")
    shopper, rival, reader = Client(router), Client(c.primary("shared")["dsn"]), Client(router)
    rival(f"PREPARE draw AS {DRAW}; EXECUTE draw").result()
    wrong = []
    for row, (name, draw) in enumerate(RIVALS.items(), 1):
        if not CONTROL:
            heat(router)
        before = deferred(c)
        for sql in ("BEGIN", f"UPDATE stock SET qty = qty - 1 WHERE id = {row}", "INSERT INTO events DEFAULT VALUES RETURNING id"):
            shopper(sql).result()
        assert CONTROL or deferred(c) > before, "the order was not deferred"
        done = rival(f"SELECT FROM stock WHERE id = {row} FOR UPDATE; {draw}", 3)
        seen = reader(IDS).result()
        shopper("COMMIT").result()  # a 40001 would be right here
        done.result()
        seen += reader(f"{IDS} WHERE id > {max(seen)[0]}").result()
        if set(reader(IDS).result()) - set(seen):
            wrong.append(name)
    assert reader("SELECT count(*) FROM imports WHERE id > 0").result() == [(5,)], "a rival has failed"
    verdict(not wrong, f"a reader that pages by id has missed one after {wrong}")
