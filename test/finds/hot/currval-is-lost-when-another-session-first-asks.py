#!/usr/bin/python3
"""A transaction keeps the currval of its first insert, although another session of its user is the first to ask for one before its second."""
from crowd import run
from rig import CONTROL, answer, cluster, connect, verdict

with cluster("shared", nodes=1, routers=1) as c:
    router = c.routers()[0]
    conn = connect(router)
    conn.execute("CREATE TABLE orders (id serial); CREATE TABLE lines (id serial)")
    conn.execute("BEGIN")
    conn.execute("INSERT INTO orders DEFAULT VALUES")
    if not CONTROL:
        run(router, ["BEGIN", "INSERT INTO orders DEFAULT VALUES", "SELECT currval('orders_id_seq')", "COMMIT"])
    conn.execute("INSERT INTO lines DEFAULT VALUES")
    got = answer(conn, "SELECT currval('orders_id_seq'), lastval()")
    verdict(got == [(1, 1)], f"it got {got}")
