#!/usr/bin/python3
"""Another input of check-passes-a-draw-from-the-other-store and check-blocks-a-draw-from-the-groups-own-sequence: with
nextval(pg_get_serial_sequence('orders', 'id')), check blocks a statement that works, for "temporary table 0", and passes one that is then refused.

Promise: T2 and K2. Cause: Statement.Specimen keeps only literals that spell a sequence's name, so the table's and the column's become '0'.
04ecc954 does the same. CONTROL=1 names the sequence."""
import json
import pathlib
import sys
import time

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from rig import CONTROL, answer, cluster, connect, verdict

DRAW = "nextval('orders_id_seq')" if CONTROL else "nextval(pg_get_serial_sequence('orders', 'id'))"
USES = {"own": f"INSERT INTO orders SELECT {DRAW} FROM customers LIMIT 1", "other": f"INSERT INTO customers VALUES ({DRAW})"}
with cluster("shared,s1", nodes=1, routers=1) as c:
    dsn = c.routers()[0]

    def failing():
        return {name for name, sql in USES.items() if answer(connect(dsn, application_name=name), sql).startswith("ERROR")}

    connect(dsn).execute("CREATE TABLE customers (id int PRIMARY KEY); CREATE TABLE orders (id serial PRIMARY KEY)")
    c("group", "create", "g", "--owner", "g", "--tables", "orders")
    assert not any(failing() for _ in range(6))
    time.sleep(3)
    findings = json.loads(c("check", "g", "--to", "s1", "--all", "--json", check=False).stdout)["findings"]
    blocked = {f["application"] for f in findings if "blocks" in f["verdict"]}
    c("move", "g", "--to", "s1")
    c("flip", "g", "--force")
    failed = failing()
    verdict(blocked == failed, f"check blocks the flip for {blocked}, and what fails after it is {failed}")
