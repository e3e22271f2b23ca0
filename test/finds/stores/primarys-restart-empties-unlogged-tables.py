#!/usr/bin/python3
"""One PostgreSQL keeps an unlogged table's rows over a clean restart. CONTROL=1 restarts a standby."""
import os
import signal

from helpers import until
from rig import CONTROL, answer, cluster, connect, recorded_pid, verdict

with cluster("shared", routers=1) as c:
    dsn = c.routers()[0]
    connect(dsn).execute("CREATE UNLOGGED TABLE carts (id int PRIMARY KEY); INSERT INTO carts VALUES (1)")
    node = next(n for n in c.nodes("shared") if (n["role"] == "primary") != CONTROL)
    os.kill(node["pid"], signal.SIGTERM)
    until(lambda: not recorded_pid(c.dir / "pids" / node["name"]), 30, "the node does not stop")  # it falls silent before it ends
    c.start(node["name"])
    until(lambda: c("status", "--check-members", check=False).returncode == 0, 60, "the node does not rejoin")
    rows = answer(connect(dsn), "TABLE carts")
    verdict(rows == [(1,)], f"after the restart the table has {rows}")
