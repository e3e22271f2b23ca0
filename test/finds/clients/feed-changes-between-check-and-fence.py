#!/usr/bin/python3
"""A publication is made, and later narrowed and given a second reader, after a flip's last check. The first flip is refused, and the second carries the feed
as it then is. The publication also has a table with no key, which goes on refusing updates, and a row filter that its table's schema overrides."""
import os
import pathlib
import signal
import tempfile

from feedkit import Command, advised_slots, make_logical, poll, until
from rig import answer, cluster, connect, send, verdict

SLOT = "SELECT pg_create_logical_replication_slot('%s', 'pgoutput')"


def flip_around(statements, *flags):
    mover, = c.pids("mover-1")
    pathlib.Path(points, "flip.measure").write_text("pause")
    flip = Command(c, "flip", "g", *flags)
    assert until(lambda: "State:\tT" in pathlib.Path(f"/proc/{mover}/status").read_text(), 120), flip.done
    try:
        for sql in statements:
            direct.execute(sql)
    finally:
        send([mover], signal.SIGCONT)
    return flip


with tempfile.TemporaryDirectory() as points:
    os.environ["CLEAVE_CRASHPOINTS"] = points
    with cluster(nodes=1, routers=1) as c:
        make_logical(c)
        c("dev", "stop", "mover-2", "--dir", c.dir)
        first, second = c.primary("shared")["dsn"], c.primary("s1")["dsn"]
        conn, direct = connect(c.routers()[0]), connect(first)
        conn.execute("CREATE TABLE orders (id int PRIMARY KEY); CREATE TABLE log (note text); CREATE SCHEMA sales CREATE TABLE lines (id int PRIMARY KEY)")
        direct.execute(SLOT % "early")
        c("group", "create", "g", "--owner", "g", "--tables", "orders,log,sales.lines")
        c("move", "g", "--to", "s1")
        flip = flip_around(["CREATE PUBLICATION changes FOR TABLE orders"])
        flip.join()
        if "publication changes" not in flip.done.stderr:
            verdict(False, f"a flip has left a new publication behind: {flip.done}")
        direct.execute("SELECT pg_replication_slot_advance('early', pg_current_wal_lsn())")

        flip = flip_around(["ALTER PUBLICATION changes SET TABLE orders WHERE (id > 0), log, sales.lines WHERE (id > 0), TABLES IN SCHEMA sales", SLOT % "late"], "--carry-feeds")
        assert until(lambda: conn.execute("INSERT INTO log VALUES ('before')") and [poll(first, slot, "changes") for slot in ("early", "late")] and flip.done, 120)
        print(flip.done)
        conn.execute("INSERT INTO orders VALUES (-1), (1); UPDATE orders SET id = id; INSERT INTO log VALUES ('after'); INSERT INTO sales.lines VALUES (-2)")
        got = answer(conn, "UPDATE log SET note = ''"), [[event for event in poll(second, *slot) if "before" not in event] for slot in advised_slots(flip.done.stdout)]
        expected = "ERROR 55000", [[("I", "1"), ("U", "1"), ("I", "after"), ("I", "-2")]] * 2
        verdict(got == expected, f"expected {expected}, got {got}")
