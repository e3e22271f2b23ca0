#!/usr/bin/python3
"""A feed of FOR ALL TABLES is carried over a flip, and the group is later divided in its new store. A partition that is then detached from a table of the new
group is in no publication of any store, so its writes silently miss the feed.

Breaks F1 and docs/feeds.md (cleave adds new tables as they are made).
Cause: cleave.listed_schemas.only_group stays the group that the publication came with, so cleave.unpublished passes over any other. CONTROL=1 leaves the group whole."""
from feedkit import Command, advised_slots, logical, poll, until
from rig import CONTROL, connect, verdict

with logical("shared,s1", nodes=1) as c:
    app, old, new = connect(c.routers()[0]), c.primary("shared")["dsn"], c.primary("s1")["dsn"]
    app.execute("""CREATE TABLE item (id int PRIMARY KEY); CREATE TABLE sale (id int PRIMARY KEY) PARTITION BY RANGE (id);
        CREATE TABLE sale_1 PARTITION OF sale FOR VALUES FROM (0) TO (100)""")
    app.execute("CREATE PUBLICATION changes FOR ALL TABLES")
    connect(old).execute("SELECT pg_create_logical_replication_slot('search', 'pgoutput')")
    c("group", "create", "g", "--owner", "g", "--tables", "item,sale")
    c("move", "g", "--to", "s1")
    flip = Command(c, "flip", "g", "--carry-feeds")
    assert until(lambda: poll(old, "search", "changes") or flip.done)
    (slot, publications), = advised_slots(flip.done.stdout)
    c("finish", "g", "--yes")
    if not CONTROL:
        (c.dir / "groups.yaml").write_text("version: 1\ngroups:\n- {name: g, owner: g, tables: [item]}\n- {name: h, owner: h, tables: [sale]}\n")
        c("group", "apply", c.dir / "groups.yaml")
    app.execute("INSERT INTO sale_1 VALUES (1)")
    app.execute("ALTER TABLE sale DETACH PARTITION sale_1")
    app.execute("INSERT INTO sale_1 VALUES (2)")
    got = poll(old, "search", "changes") + poll(new, slot, publications)
    verdict(got == [("I", "1"), ("I", "2")], f"of inserts 1 and 2 the reader got {got}")
