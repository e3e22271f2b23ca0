#!/usr/bin/python3
"""A reader's list of publications ends in a line break, as a value from a file does. PostgreSQL takes any white space there, and serves it. `flip --carry-feeds` takes
it for a reader of other publications: it succeeds, makes no slot for it and does not name it, so the group's events silently stop. No fault is needed.

Breaks docs/feeds.md ("the reader then gets every committed event in order, over flips").
"""
import pathlib
import subprocess
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from feedkit import advised_slots, logical, poll, until
from rig import CONTROL, PG_BIN, connect, verdict

with logical("shared,s1", nodes=1) as c:
    router, events = c.routers()[0], c.dir / "events"
    conn = connect(router)
    conn.execute("CREATE TABLE parcels (id text PRIMARY KEY); CREATE PUBLICATION changes FOR TABLE parcels")
    conn.execute("SELECT pg_create_logical_replication_slot('search', 'pgoutput')")
    reader = subprocess.Popen([f"{PG_BIN}/pg_recvlogical", "-d", router, "-S", "search", "--start", "-f", events, "-s", "1", "-F", "1", "-o", "proto_version=1",
                               "-o", "publication_names=changes" + ("" if CONTROL else "\n")])
    try:
        conn.execute("INSERT INTO parcels VALUES ('before')")
        assert until(lambda: b"before" in events.read_bytes())
        c("group", "create", "g", "--owner", "g", "--tables", "parcels")
        c("move", "g", "--to", "s1")
        flip = c("flip", "g", "--carry-feeds", check=False)
    finally:
        reader.kill()
    if flip.returncode:
        verdict(True, f"the flip says {flip.stderr}")
    conn.execute("INSERT INTO parcels VALUES ('after')")
    got = [event for slot, names in advised_slots(flip.stdout) for event in poll(c.primary("s1")["dsn"], slot, names)]
    verdict(got == [("I", "after")], f"expected a new slot with the next event, got {got}; the flip said {flip.stdout!r:.200}")
