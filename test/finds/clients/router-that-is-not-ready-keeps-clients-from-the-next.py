#!/usr/bin/python3
# Expected to fail.
"""While the first store is down, running routers go on serving the other groups. If one of two is restarted then, it listens although it cannot serve, and ends each login
with a code after which libpq does not try its next host. So applications that list both routers cannot connect at all. Breaks T13 and B3.
Cause: server.turnAway in internal/router/front/drain.go gives 57P03 for only two of the four states in which server.Ready fails. CONTROL=1 leaves that router stopped."""
import pathlib
import socket
import sys
import time

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
import psycopg
from feedkit import Command, until
from psycopg.conninfo import conninfo_to_dict
from rig import CONTROL, answer, cluster, connect, verdict

with cluster("shared,s1", nodes=1) as c:
    one, two = c.routers()
    connect(two).execute("CREATE TABLE t (k int PRIMARY KEY); INSERT INTO t VALUES (1)")
    c.split("g", "t", "s1")
    ports = [conninfo_to_dict(dsn)["port"] for dsn in (one, two)]
    c("dev", "stop", c.primary("shared")["name"], "--dir", c.dir)
    c("dev", "stop", "router-1", "--dir", c.dir)
    if not CONTROL:
        Command(c, "dev", "start", "router-1", "--dir", c.dir)
        until(lambda: socket.create_connection(("127.0.0.1", int(ports[0]))), 20)
    assert answer(connect(two), "TABLE t") == [(1,)]
    began = time.monotonic()
    try:
        got = answer(connect(one, host="127.0.0.1,127.0.0.1", port=",".join(ports)), "TABLE t")
    except psycopg.OperationalError as error:
        got = f"after {time.monotonic() - began:.0f} s: {str(error).strip()}"
    verdict(got == [(1,)], f"expected the second router to answer [(1,)], got {got}")
