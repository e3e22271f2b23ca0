#!/usr/bin/python3
"""A subscriber of PostgreSQL 15 to 18 from before 15.16, 16.12, 17.8 and 18.2 sends options of its own in place of those in its CONNECTION. That was the only way to name a store, so
the line that --carry-feeds prints leads such a subscriber to the first store. The line succeeds, and the subscription never gets another change of the group. Breaks F1 and F3.
The script logs in as such a subscriber does, so
that it needs no older PostgreSQL. CONTROL=1 adds its options to the given ones, as later versions do."""
import pathlib
import re
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
import psycopg2
import psycopg2.extras
from feedkit import Command, advised, advised_slots, logical, poll, until
from psycopg.conninfo import conninfo_to_dict
from rig import CONTROL, connect, verdict

with logical("shared,s1", nodes=1) as c:
    router = c.routers()[0]
    app = connect(router)
    app.execute("CREATE TABLE t (k int PRIMARY KEY); CREATE PUBLICATION changes FOR TABLE t")
    app.execute("SELECT pg_create_logical_replication_slot('search', 'pgoutput')")
    c("group", "create", "g", "--owner", "g", "--tables", "t")
    c("move", "g", "--to", "s1")
    flip = Command(c, "flip", "g", "--carry-feeds")
    assert until(lambda: poll(router, "search", "changes") is not None and flip.done, 120) and flip.done.returncode == 0
    app.execute("INSERT INTO t VALUES (1)")
    (slot, publications), = advised_slots(flip.done.stdout)
    given = conninfo_to_dict(re.search("CONNECTION '(.*?)'", advised(flip.done.stdout, router)[0])[1])
    given["options"] = (given.get("options", "") if CONTROL else "") + " -c extra_float_digits=3"
    try:
        reader = psycopg2.connect(**given, connection_factory=psycopg2.extras.LogicalReplicationConnection).cursor()
        reader.start_replication(slot, options={"proto_version": "1", "publication_names": publications})
        got = "the insert" if until(lambda: reader.read_message().payload[:1] == b"I") else "nothing"
    except psycopg2.Error as error:
        got = str(error).strip()
    verdict(got == "the insert", f"expected the insert, got {got}")
