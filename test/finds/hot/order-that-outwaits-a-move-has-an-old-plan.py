#!/usr/bin/python3
"""An order's insert waits for a hot row while a move has the routers take over that insert's foreign key. The order is placed. The control moves nothing."""
from crowd import SELL, STOCK, Client, deferred, heat
from rig import CONTROL, cluster, connect, verdict

SCHEMA = STOCK + "CREATE TABLE buyers (id int PRIMARY KEY); INSERT INTO buyers VALUES (1); CREATE TABLE orders (buyer int REFERENCES buyers)"

with cluster("shared,s1", nodes=1, routers=1) as c:
    router = c.routers()[0]
    connect(router).execute(SCHEMA)
    c("group", "create", "buyers", "--owner", "buyers", "--tables", "buyers")
    order, clerk = Client(router), Client(router)
    heat(router)
    before = deferred(c)
    for sql in "BEGIN", SELL:
        order(sql).result()
    assert deferred(c) > before, "nothing was deferred"
    for sql in "BEGIN", "SELECT FROM stock WHERE id = 1 FOR UPDATE":
        clerk(sql).result()
    insert = order("INSERT INTO orders SELECT id FROM stock WHERE id = 1", 1)
    if not CONTROL:
        c("move", "buyers", "--to", "s1")
    clerk("COMMIT").result()
    got = insert.result(), order("COMMIT").result()
    verdict(got == ("INSERT 0 1", "COMMIT"), f"expected the order to be placed, got {got}")
