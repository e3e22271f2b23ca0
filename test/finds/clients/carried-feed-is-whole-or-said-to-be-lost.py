#!/usr/bin/python3
"""The old owner fails over while four readers are behind. The one that reads through a router gets every event. Of a slot that the failover has lost,
one that its reader then made again, and one that was dropped beforehand, no command says that the reader has all. The loss is reported until it is forgotten."""
import subprocess

from feedkit import advised_slots, make_logical, poll, until
from rig import CLEAVE, answer, cluster, connect, verdict

with cluster(nodes=3, routers=1) as c:
    make_logical(c)
    dsn, first = c.routers()[0], c.primary("shared")
    old, new = (f"{dsn}{'&' if '?' in dsn else '?'}options=--cleave.store%3D{store}" for store in ("shared", "s1"))
    conn, direct = connect(dsn), connect(first["dsn"])
    conn.execute("CREATE TABLE orders (id int PRIMARY KEY); CREATE PUBLICATION changes FOR TABLE orders")
    for slot in "routed", "lost", "again", "dropped":
        direct.execute("SELECT pg_create_logical_replication_slot(%s, 'pgoutput')", [slot])
    assert until(lambda: [poll(first["dsn"], slot, "changes") for slot in ("lost", "again")] and sum("read directly" in w for w in c.status()["warnings"]) == 2)
    assert until(lambda: all(n["role"] == "primary" or n.get("keeps_slots") for store in ("shared", "s1") for n in c.nodes(store)), 200)
    c("group", "create", "g", "--owner", "g", "--tables", "orders")
    c("move", "g", "--to", "s1")
    connect(dsn).execute("INSERT INTO orders VALUES (1)")

    said = c.dir / "said"
    flip = subprocess.Popen([CLEAVE, "flip", "g", "--carry-feeds"], env=c.env, stderr=said.open("w"))
    assert until(lambda: "waiting for the reader" in said.read_text(), 120), said.read_text()
    connect(old).execute("SELECT pg_drop_replication_slot(%s)", ["dropped"])
    until(lambda: answer(connect(new), "SELECT 1 FROM cleave.arriving_feeds WHERE dropped IS NOT NULL"))
    flip.kill()
    assert until(lambda: c("status", "--check-members", check=False).returncode == 0)
    c("switchover", "shared")
    connect(old).execute("SELECT pg_create_logical_replication_slot('again', 'pgoutput')")
    connect(dsn).execute("INSERT INTO orders VALUES (2)")
    got = poll(old, "routed", "changes")

    done, repeated = c("flip", "g", "--carry-feeds", check=False), c("feeds", "g", check=False)
    print(done.stdout, done.stderr)
    advice = advised_slots(done.stdout)
    got += [event for slot in advice[-1:] for event in poll(new, *slot)]
    named = [[slot for slot in ("routed", "lost", "again") if f"reader of slot {slot} must copy" in text] for text in (done.stderr, repeated.stderr, str(c.status()["warnings"]))]
    c("feeds", "g", "--forget")
    got = got, [slot for slot, _ in advice], named, "Slot dropped of store shared was dropped" in done.stdout, c("feeds", "g").stdout.strip()
    expected = [("I", "1"), ("I", "2")], ["routed_g1e1"], [["lost", "again"]] * 3, True, "No feed is waiting."
    verdict(got == expected, f"expected {expected}, got {got}")
