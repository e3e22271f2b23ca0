#!/usr/bin/python3
"""A router's only client runs an unnamed statement of 17 MiB, and prepares another before its Sync. It waits 10 s for the room that it holds itself, and
gets 53200 on every try. So does one that binds six portals of 8 MB before it executes them. CONTROL=1 has a Sync, or an Execute, between them.
"""
import pathlib
import sys

sys.dont_write_bytecode = True
sys.path[:0] = [str(pathlib.Path(__file__).resolve().parents[1] / folder) for folder in ("", "clients")]
from rig import CONTROL, cluster, verdict
from wire import SYNC, Client, bind, execute, parse, query, run

LONG = f"SELECT length('{'x' * (17 << 20)}')"

with cluster("shared,s1", nodes=1, routers=1) as c:
    client = Client(c.routers()[0], timeout=120)
    client.ask(query("CREATE TABLE scans (size int)"))
    replies = client.ask(run(LONG) + SYNC * CONTROL + parse(LONG, "named") + SYNC, times=1 + CONTROL)
    binds, executes = [bind(["x" * 8_200_000], "put", f"p{n}") for n in range(6)], [execute(f"p{n}") for n in range(6)]
    messages = [b + e for b, e in zip(binds, executes)] if CONTROL else binds + executes
    replies += client.ask(parse("INSERT INTO scans VALUES (length($1))", "put") + b"".join(messages) + SYNC)
    verdict(not client.errors and replies.count("C INSERT 0 1") == 6, f"{replies} {client.errors}")
