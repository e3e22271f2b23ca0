#!/usr/bin/python3
"""INSERT INTO orders SELECT nextval('orders_id_seq'), id FROM customers, with the table's own sequence, blocks the flip: check says that it uses "temporary table 0 in store shared"
and would be refused. It works after --force, which a team may not use, and which also waives every true finding.

Promise: K1 and B1. Cause: schema.revive (check/traffic.go) spells each value '0', also a sequence's name, and unknownTable takes that for a temporary table.
CONTROL=1 leaves the id to its default."""
import time

from check_kit import SCHEMA
from rig import CONTROL, cluster, connect, verdict

INSERT = "INSERT INTO orders " + ("(customer) SELECT id" if CONTROL else "(id, customer) SELECT nextval('orders_id_seq'), id") + " FROM customers"
with cluster("shared,s1", nodes=1, routers=1) as c:
    conn = connect(c.routers()[0])
    conn.execute(SCHEMA)
    c("group", "create", "g", "--owner", "g", "--tables", "orders")
    c("move", "g", "--to", "s1")
    conn.execute(INSERT)
    time.sleep(2.5)
    flip = c("flip", "g", check=False)
    c("flip", "g", "--force")
    conn.execute(INSERT)
    verdict(flip.returncode == 0, f"the statement works in s1, and the flip said: {flip.stderr}")
