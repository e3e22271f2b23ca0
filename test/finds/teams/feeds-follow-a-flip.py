#!/usr/bin/python3
"""A subscriber and pg_recvlogical get every event of a table, in order and unmerged, over a flip and a reversal under writes, by doing what the commands say.
In the flip the mover is killed at the point of no return, and the subscriber is away; in the reversal the router is lost."""
import contextlib
import os
import pathlib
import re
import subprocess
import tempfile
import threading

import psycopg
from kit import HEARS, Background, expect, finish, until
from psycopg.conninfo import conninfo_to_dict
from rig import PG_BIN, answer, cluster, connect, plain

TABLES = "CREATE TABLE item (id int PRIMARY KEY, note text); CREATE TABLE stays (id int PRIMARY KEY)"
written, done = [0], threading.Event()


def write():
    while not done.wait(0.01):
        with contextlib.suppress(psycopg.Error), connect(dsn) as conn:
            while not done.wait(0.01):
                conn.execute("BEGIN")
                (n,), = conn.execute("UPDATE counter SET n = n + 1 RETURNING n")
                conn.execute(f"INSERT INTO item VALUES ({n}, '<I{n}>'), (-{n}, '<filtered>'); UPDATE item SET note = '<U{n}>' WHERE id > 0; DELETE FROM item; COMMIT")
                written[0] = n


def go_on():
    before = written[0]
    until(lambda: written[0] > before + 10)


def receive(store, slot, publication):
    source = c.primary(store)["dsn"]
    (end,), = connect(source).execute("SELECT pg_current_wal_flush_lsn()::text")
    options = ["-o", "proto_version=1", "-o", f"publication_names={publication}"]
    out = subprocess.run([f"{PG_BIN}/pg_recvlogical", "-d", source, "-S", slot, "--start", "-E", end, "-f", "-", *options], check=True, capture_output=True).stdout
    received.extend(event.decode() for event in re.findall(rb"<([IU]\d+|filtered)>", out))


def follow(command, *old):
    """Reads the old slot until the command ends, and does what that says. Returns what pg_recvlogical is to read next."""
    until(lambda: receive(*old) or not command.is_alive())
    print(command.result)
    for sql in re.findall("CREATE SUBSCRIPTION copy_.*", command.result):
        subscriber.execute(sql.replace("USER:PASSWORD", "app:" + conninfo_to_dict(dsn)["password"]))
    go_on()
    return re.search(r'SUBSCRIPTION (tool_\w+) .* PUBLICATION "(\w+)"', command.result).groups()


with tempfile.TemporaryDirectory() as points, plain() as copy:
    os.environ["CLEAVE_CRASHPOINTS"] = points
    with cluster(nodes=1, routers=1) as c:
        for store in "shared", "s1":
            connect(c.primary(store)["dsn"]).execute("ALTER SYSTEM SET wal_level = logical")
            c("dev", "stop", f"{store}-1", "--dir", c.dir)
        c("dev", "up", "--dir", c.dir)
        dsn, first, subscriber, received = c.routers()[0], c.primary("shared")["dsn"], connect(copy), []
        connect(dsn).execute(f"{TABLES}; CREATE TABLE counter AS SELECT 0 n; CREATE PUBLICATION changes FOR TABLE item WHERE (id > 0), stays")
        connect(first).execute("SELECT pg_create_logical_replication_slot('tool', 'pgoutput')")
        subscriber.execute(f"{TABLES}; {HEARS}")
        subscriber.execute(f"CREATE SUBSCRIPTION copy CONNECTION '{first}' PUBLICATION changes WITH (copy_data = false)")
        writer = threading.Thread(target=write, daemon=True)
        writer.start()
        c("group", "create", "g", "--owner", "g", "--tables", "item,counter")
        c("move", "g", "--to", "s1")

        subscriber.execute("ALTER SUBSCRIPTION copy DISABLE")
        until(lambda: not answer(connect(first), "SELECT 1 FROM pg_replication_slots WHERE active"))
        go_on()
        pathlib.Path(points, "flip.hand-over").write_text("kill")
        flip = Background(lambda: c("flip", "g", "--carry-feeds", timeout=600).stdout)
        until(lambda: c.status()["groups"][0]["store"] == "s1" or not flip.is_alive())
        go_on()
        expect("a slot before its reader is ready", [], answer(connect(c.primary("s1")["dsn"]), "SELECT 1 FROM pg_replication_slots WHERE slot_name ~ '^copy'"))
        subscriber.execute("ALTER SUBSCRIPTION copy ENABLE")
        second = follow(flip, "shared", "tool", "changes")

        c.kill("router-1")
        reverse = Background(lambda: c("reverse", "g", "--carry-feeds", timeout=600).stdout)
        c("dev", "stop", "router-1", "--dir", c.dir)  # which waits until it is gone
        c.start("router-1")
        third = follow(reverse, "s1", *second)
        done.set()
        writer.join()
        c("abort", "g")

        connect(dsn).execute("INSERT INTO stays VALUES (1)")
        (last,), = answer(connect(dsn), "TABLE counter")
        events = [f"{kind}{n}" for n in range(1, last + 1) for kind in "IUD"]
        until(lambda: answer(subscriber, f"SELECT 1 FROM heard, stays WHERE what = 'D{last}'"))
        expect(f"the subscriber has the {len(events)} events", True, events == [what for what, in answer(subscriber, "SELECT what FROM heard ORDER BY n")])
        receive("shared", *third)
        expect("so has pg_recvlogical", True, [e for e in events if e[0] != "D"] == list(dict.fromkeys(received)))
        finish()
