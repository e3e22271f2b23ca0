#!/usr/bin/python3
# Judges time.
"""Clients have both routers in their URL, as docs/deploy.md advises. The first is cut off from the stores, and refuses each login with an error that ends libpq's
search, which goes on to the next host only after 57P03. So psql, and any driver that leaves the list to libpq, cannot connect at all while the second router is well.

Breaks the brief's "nothing may go down" with one member lost, and docs/guarantees.md ("Let clients turn to another router then").
Its cause was: the login in internal/router/front/startup.go sends store.ErrCutOff as it would for a statement. It needs root, ip and nft. CONTROL=1 stops that router instead."""
import re
import subprocess
import time

from hosts import hosts
from rig import CONTROL, PG_BIN, connect, verdict

with hosts("shared") as c:
    first, second = c.routers()
    connect(first).execute("CREATE TABLE log ()")
    both = first.replace("/app?", "," + re.search(r"@(.*?)/", second)[1] + "/app?connect_timeout=3&")

    def write(dsn):
        done = subprocess.run([f"{PG_BIN}/psql", "-X", "-d", dsn, "-c", "INSERT INTO log DEFAULT VALUES"], text=True, capture_output=True, timeout=40)
        return (done.stdout + done.stderr).strip()

    assert write(both) == "INSERT 0 1"
    if CONTROL:
        c("dev", "stop", "router-1", "--dir", c.folder / "router-1")
    else:
        c.cut("router-1", list(c.address))
    time.sleep(10)
    assert any(write(second) == "INSERT 0 1" for _ in range(10))
    got = [write(both) for _ in range(3)]
    verdict(set(got) == {"INSERT 0 1"}, f"expected three inserts through the second router, got {got[-1]!r}, {got.count(got[-1])} times")
