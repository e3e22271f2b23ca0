#!/usr/bin/python3
"""A flip waits for three readers, and the old owner fails over. One makes its slot again just before that, and one just after. No look
at the slots finds either missing. Only the third is told that it has all."""
import signal
import subprocess

from feedkit import logical, poll, until
from rig import CLEAVE, answer, connect, verdict

MAKE = "SELECT pg_create_logical_replication_slot(%s, 'pgoutput')"
NO_LOOKS = "SELECT pg_advisory_lock(hashtextextended('cleave slots', 0))"

with logical("shared,s1") as c:
    app = connect(c.routers()[0])
    app.execute("CREATE TABLE item (id int PRIMARY KEY); CREATE PUBLICATION changes FOR TABLE item")
    c("group", "create", "g", "--owner", "g", "--tables", "item")
    c("move", "g", "--to", "s1")
    first = c.primary("shared")
    nodes = {n["name"]: connect(n["dsn"]) for n in c.nodes("shared")}
    old = nodes[first["name"]]
    for slot in "before", "after", "kept":
        old.execute(MAKE, [slot])
    app.execute("INSERT INTO item VALUES (1)")
    flip = subprocess.Popen([CLEAVE, "flip", "g", "--carry-feeds"], env=c.env, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    assert any("waiting for the reader" in line for line in flip.stdout)
    flip.send_signal(signal.SIGINT)
    flip.wait(60)
    for node in nodes.values():
        node.execute(NO_LOOKS)
    old.execute("SELECT pg_drop_replication_slot('before')")
    old.execute(MAKE, ["before"])
    old.execute("SELECT cleave.keep_slots()")
    c.kill(first["name"])
    new, = until(lambda: [node for node in nodes.values() if node is not old and answer(node, "SELECT pg_is_in_recovery()") == [(False,)]], 120)
    new.execute(MAKE, ["after"])
    for node in nodes.values():
        node.close()
    assert until(lambda: poll(c.primary("shared")["dsn"], "kept", "changes"), 120) == [("I", "1")]
    done = c("feeds", "g", check=False)
    whole = [slot for slot in ("before", "after", "kept") if f"slot {slot} has all" in done.stdout]
    verdict(whole == ["kept"] and "afresh" in done.stderr, f"said to have all: {whole}; {done.stderr[-400:]}")
