#!/usr/bin/python3
"""A primary's supervisor and postmaster are both killed. Once the store has another primary, the old one's backends no longer answer their direct clients."""
import signal

from helpers import until
from rig import answer, cluster, connect, send, verdict

with cluster("shared", routers=1) as c:
    old = c.primary("shared")
    direct = connect(old["dsn"])
    send([old["pid"]], signal.SIGSTOP)
    send([old["postgres_pid"], old["pid"]], signal.SIGKILL)
    until(lambda: any(n["role"] == "primary" for n in c.nodes("shared")), 60, "no failover")
    got = answer(direct, "SELECT 1")
    c("dev", "stop", old["name"], "--dir", c.dir)
    c.start(old["name"])
    until(lambda: c("status", "--check-members", check=False).returncode == 0, 120, "the node does not return")
    verdict(got != [(1,)], f"expected a lost connection, got {got}")
