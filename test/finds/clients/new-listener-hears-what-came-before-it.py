#!/usr/bin/python3
"""A notification is acknowledged, and only then does a session send LISTEN. In PostgreSQL it never hears that one. Through a router it does about a third of the
time, if another session there listens on the channel. A worker that listens, asks for a job's answer and waits can so take the last job's. There is no fault. Breaks T1 and E3.
CONTROL=1 has no other listener."""
import pathlib
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from rig import CONTROL, cluster, connect, verdict
from wire import Client, query

ROUNDS = 100

with cluster("shared,s1", nodes=1, routers=1) as c:
    router = c.routers()[0]
    connect(router).execute("CREATE TABLE jobs (id int PRIMARY KEY); INSERT INTO jobs VALUES (1)")
    c.split("g", "jobs", "s1")
    sender, worker, other = (Client(router, timeout=120) for _ in range(3))
    if not CONTROL:
        other.ask(query("LISTEN done"))
    stale = 0
    for n in range(ROUNDS):
        sender.ask(query(f"SELECT pg_notify('done', '{n}') FROM jobs"))
        replies = worker.ask(query("LISTEN done")) + worker.ask(query("UNLISTEN done"))
        stale += any(reply.startswith("A ") for reply in replies)
    assert not sender.errors + worker.errors, sender.errors + worker.errors
    verdict(not stale, f"expected no notification from before LISTEN, and {stale} of {ROUNDS} were heard")
