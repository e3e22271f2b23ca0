#!/usr/bin/python3
# Needs the newer PostgreSQL.
"""A key that is NOT ENFORCED does not stand in the way of its parent's DELETE after a move.

CONTROL=1 moves nothing.
"""
import pathlib
import sys

sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from rig import CONTROL, answer, cluster, connect, verdict

with cluster("shared,s1", nodes=1, routers=1) as c:
    connect(c.primary("shared")["dsn"]).execute("""CREATE TABLE customers (id int PRIMARY KEY); INSERT INTO customers VALUES (1);
        CREATE TABLE visits (customer int REFERENCES customers ON DELETE CASCADE NOT ENFORCED)""")
    if not CONTROL:
        c.split("visits", "visits", "s1")
    got = answer(connect(c.routers()[0]), "DELETE FROM customers")
    verdict(got == "DELETE 1", f"the DELETE gave {got}")
