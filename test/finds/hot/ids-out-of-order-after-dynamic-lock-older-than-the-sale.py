#!/usr/bin/python3
"""Ids show in order, also if a rival's dynamic SQL, whose texts show no lock, was under way before the table's first ticket."""
import time
from typing import Any

from crowd import Client, heat
from rig import CONTROL, cluster, connect, verdict

TABLES = """CREATE TABLE stock@ (id int PRIMARY KEY, qty int NOT NULL); INSERT INTO stock@ VALUES (0, 1000000), (1, 1000);
CREATE TABLE carts@ (product int REFERENCES stock@); CREATE TABLE events@ (id bigserial PRIMARY KEY); INSERT INTO events@ DEFAULT VALUES;
CREATE FUNCTION rival@() RETURNS void LANGUAGE plpgsql AS $$ BEGIN
    PERFORM pg_advisory_xact_lock(@); EXECUTE 'SELECT FROM stock@ WHERE id = 1 FOR ' || 'UPDATE'; INSERT INTO events@ DEFAULT VALUES; END $$"""
# What each rival sends before the sale, and what afterwards.
RIVALS = {
    "a statement": (["SELECT rival@()"], []),
    "a block that commits": (["DO $$ BEGIN PERFORM rival@(); COMMIT; END $$"], []),
    "a cursor": (["BEGIN", "DECLARE later CURSOR FOR SELECT rival@()"], ["FETCH later", "COMMIT"]),
}

with cluster("shared", nodes=1, routers=1) as c:
    router, missed = c.routers()[0], {}
    gate, reader, rivals = connect(router), connect(router), [Client(router) for _ in RIVALS]
    for n in range(len(RIVALS)):
        reader.execute(TABLES.replace("@", str(n)))
    for n, (before, _) in enumerate(RIVALS.values()):
        gate.execute(f"SELECT pg_advisory_lock({n})")
        for sql in before:
            sent = rivals[n](sql.replace("@", str(n)), 0)
    sent.result()
    while reader.execute("SELECT count(*) FROM pg_locks WHERE locktype = 'advisory' AND NOT granted").fetchone() != (2,):
        time.sleep(0.02)
    for n, (name, (_, after)) in enumerate(RIVALS.items()):
        if not CONTROL:
            heat(router, f"UPDATE stock{n} SET qty = qty - 1 WHERE id = 0")
        shopper = Client(router)
        for sql in ("BEGIN", f"UPDATE stock{n} SET qty = qty - 1 WHERE id = 1", f"INSERT INTO events{n} DEFAULT VALUES RETURNING id"):
            shopper(sql).result()
        gate.execute(f"SELECT pg_advisory_unlock({n})")
        for sql in [*after, "SELECT"]:
            done = rivals[n](sql, 2)
        seen: list[Any] = reader.execute(f"SELECT id FROM events{n} ORDER BY id").fetchall()
        shopper("COMMIT").result()  # a 40001 would be right here
        done.result()
        seen += reader.execute(f"SELECT id FROM events{n} WHERE id > {seen[-1][0]}").fetchall()
        missed[name] = len(reader.execute(f"SELECT id FROM events{n}").fetchall()) - len(seen)
    verdict(not any(missed.values()), f"events that the reader has missed: {missed}")
