#!/usr/bin/python3
"""A user's first currval finds what its transaction has really drawn, although a deferred insert has drawn from another sequence since."""
from crowd import SELL, STOCK, deferred, heat
from rig import answer, cluster, connect, verdict
from turns import until


def defers() -> bool:
    global drawn
    conn.execute("ROLLBACK")
    heat(router)
    conn.execute("BEGIN")
    before, number = deferred(c), answer(conn, "SELECT nextval('numbers') + 0")
    conn.execute(SELL)
    drawn = [number[0] + answer(conn, "INSERT INTO lines DEFAULT VALUES RETURNING id")[0]]
    return deferred(c) == before + 2


with cluster("shared", nodes=1, routers=1) as c:
    router = c.routers()[0]
    conn = connect(router)
    conn.execute(STOCK + "CREATE SEQUENCE numbers START 100; CREATE TABLE lines (id serial)")
    until(defers, "the insert was not deferred")
    got = answer(conn, "SELECT currval('numbers'), lastval()")
    verdict(got == drawn, f"it drew {drawn}, and got {got}")
