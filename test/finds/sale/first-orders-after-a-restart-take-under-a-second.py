#!/usr/bin/python3
# Judges time.
"""A split cluster is restarted, and a sale begins at once with all its clients. No order may take a second."""
import sys

sys.dont_write_bytecode = True
from sale import Load, checkout, cluster, open_box_office, verdict

with cluster("shared,s1,s2") as c:
    open_box_office(c)
    c("dev", "down", "--dir", c.dir)
    c("dev", "up", "--dir", c.dir)
    got = Load(c.routers(), [(checkout(), 1)], 200, 64, 4).result()
    verdict(len(got.orders) > 400 and got.behind() < 1 and not got.failed() and not got.errors and not got.unanswered, f"expected no order over 1 s, got {got}")
