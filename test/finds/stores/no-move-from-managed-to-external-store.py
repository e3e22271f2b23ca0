#!/usr/bin/python3
"""A group can move from a managed first store to an external one with stock settings."""
from helpers import add_external
from rig import CONTROL, cluster, connect, plain, verdict

with cluster("shared", nodes=1) as c, plain() as external:
    connect(c.routers()[0]).execute("CREATE TABLE t (k int PRIMARY KEY); INSERT INTO t VALUES (1)")
    add_external(c, "outside", external, "not asked for", "{lc_messages: C}" if CONTROL else "")
    c("group", "create", "g", "--owner", "g", "--tables", "t")
    print("check exits with", c("check", "g", "--to", "outside", check=False).returncode)
    moved = c("move", "g", "--to", "outside", check=False)
    verdict(moved.returncode == 0, f"expected the move to succeed; got exit {moved.returncode} {moved.stderr.strip().splitlines()[-1:]}")
