#!/usr/bin/python3
"""With a publication FOR ALL TABLES, a materialized view over a moved table and one that stays can never be refreshed after the flip (0A000),
unless it shares a schema with the moved table. The routers have seen that REFRESH, yet cleave check does not block the flip.
The error's hint, a schema that is not published, cannot be followed: cleave adds every schema to that publication.

Promise: T2, and docs/check.md ("blocks the flip: something that runs today would fail afterwards"). docs/sql.md does not list this refusal.
Cause: cleave.begin_refill refuses a view in a published schema, and check has no such test. CONTROL=1 publishes a list of tables.
"""
import pathlib
import sys
import time

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from feedkit import logical
from rig import CONTROL, answer, connect, verdict

REFRESH = "REFRESH MATERIALIZED VIEW reports.totals"

with logical("shared,s1", nodes=1) as c:
    app = connect(c.routers()[0])
    app.execute("""CREATE TABLE customers (id int PRIMARY KEY); CREATE TABLE orders (id int PRIMARY KEY, customer int); CREATE SCHEMA reports;
        CREATE MATERIALIZED VIEW reports.totals AS SELECT c.id, count(*) FROM customers c JOIN orders o ON o.customer = c.id GROUP BY 1""")
    app.execute("CREATE PUBLICATION changes FOR " + ("TABLE customers, orders" if CONTROL else "ALL TABLES"))
    for _ in range(6):
        app.execute(REFRESH)
    c("group", "create", "g", "--owner", "g", "--tables", "orders")
    c("move", "g", "--to", "s1")
    time.sleep(12)  # for the record of traffic
    print(*(line for line in c("check", "g", "--to", "s1", "--all", check=False).stdout.splitlines() if "refresh" in line.lower()), sep="\n")
    if c("flip", "g", "--carry-feeds", check=False).returncode:
        verdict(not CONTROL, "the flip was refused")
    got = answer(app, REFRESH)
    verdict(not got.startswith("ERROR"), f"the flip passed, and then the refresh gave {got}")
