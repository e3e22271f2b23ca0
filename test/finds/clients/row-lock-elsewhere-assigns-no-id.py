#!/usr/bin/python3
"""A transaction locks a moved table's row FOR UPDATE, which gives it an id. pg_current_xact_id_if_assigned() then returns NULL through a router.
After a write it is refused with 0A000. There is no fault. Breaks T1 and E5.
CONTROL=1 updates the row."""
import pathlib
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from compare import differs
from rig import CONTROL, cluster, connect, plain, verdict

STEPS = ["BEGIN", "UPDATE orders SET id = id" if CONTROL else "SELECT id FROM orders FOR UPDATE", "SELECT pg_current_xact_id_if_assigned() IS NULL"]

with cluster("shared,s1", nodes=1, routers=1) as c, plain() as reference:
    router = c.routers()[0]
    for dsn in (router, reference):
        connect(dsn).execute("CREATE TABLE orders (id int PRIMARY KEY); INSERT INTO orders VALUES (1)")
    c.split("g", "orders", "s1")
    verdict(not differs("the question", router, reference, STEPS, refusals=["0A000"]), "expected PostgreSQL's answer, or a refusal")
