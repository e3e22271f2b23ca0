#!/usr/bin/python3
"""A slot's name may begin with a digit. The line that `flip --carry-feeds` tells its subscriber to run is then a syntax error, and the feed waits until someone edits it.

Breaks docs/feeds.md.
"""
import pathlib
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from feedkit import advised, logical, until
from rig import CONTROL, answer, connect, plain, verdict

with logical("shared,s1", nodes=1) as c, plain(settings="-c wal_retrieve_retry_interval=200ms") as elsewhere:
    router = c.routers()[0]
    conn, subscriber = connect(router), connect(elsewhere)
    conn.execute("CREATE TABLE parcels (id int PRIMARY KEY); CREATE PUBLICATION changes FOR TABLE parcels")
    subscriber.execute("CREATE TABLE parcels (id int PRIMARY KEY)")
    subscriber.execute(f"CREATE SUBSCRIPTION partner CONNECTION '{router}' PUBLICATION changes WITH (copy_data = false, slot_name = '{'partner' if CONTROL else '3pl_partner'}')")
    c("group", "create", "g", "--owner", "g", "--tables", "parcels")
    c("move", "g", "--to", "s1")
    flip = c("flip", "g", "--carry-feeds", check=False)
    if flip.returncode:
        verdict(True, f"the flip says {flip.stderr}")
    said = [answer(subscriber, sql) for sql in advised(flip.stdout, router)]
    conn.execute("INSERT INTO parcels VALUES (1)")
    got = until(lambda: subscriber.execute("TABLE parcels").fetchall(), 15)
    verdict(got == [(1,)], f"expected the next row at the subscriber, got {got} after {said}")
