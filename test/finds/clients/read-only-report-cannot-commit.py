#!/usr/bin/python3
"""A READ ONLY report locks a moved table, and fills a temporary table or notifies. It commits as on one PostgreSQL. CONTROL=1 leaves READ ONLY out."""
import pathlib
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from compare import differs
from rig import CONTROL, cluster, connect, plain, verdict

STEPS = ["CREATE TEMP TABLE report (n int)", "BEGIN" if CONTROL else "BEGIN READ ONLY", "LOCK orders IN SHARE MODE", "INSERT INTO report SELECT count(*) FROM orders", "COMMIT",
         "TABLE report", "BEGIN", "SET TRANSACTION READ ONLY", "LOCK orders", "NOTIFY done", "COMMIT",
         "BEGIN READ ONLY", "LOCK orders", "INSERT INTO report SELECT count(*) FROM orders", "COMMIT", "TABLE report"]

with cluster("shared,s1", nodes=1, routers=1) as c, plain() as reference:
    router = c.routers()[0]
    for dsn in (router, reference):
        connect(dsn).execute("CREATE TABLE orders (id int PRIMARY KEY)")
    c.split("g", "orders", "s1")
    verdict(not differs("the report", router, reference, STEPS), "the report is to commit as on one PostgreSQL")
