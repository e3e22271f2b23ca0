#!/usr/bin/python3
"""A statement_timeout does not end a lone INSERT's wait for the standbys, so nobody reads a row that a failover then loses.
HOW=cancel sends a protocol cancel in place of the timeout. CONTROL=1 has the same fault with neither.
"""
import os
import time

from helpers import Background, Isolation, busy
from rig import CONTROL, answer, cluster, connect, verdict

HOW = "nothing" if CONTROL else os.environ.get("HOW", "timeout")
ORPHANS = "SELECT o.id FROM orders o LEFT JOIN customers c ON c.id = o.customer WHERE c.id IS NULL"

with cluster("shared,s1") as c:
    dsn = c.routers()[0]
    writer, reader = connect(dsn), connect(dsn)
    writer.execute("CREATE TABLE customers (id int PRIMARY KEY); CREATE TABLE orders (id int PRIMARY KEY, customer int REFERENCES customers)")
    c.split("orders", "orders", "s1")
    with busy(dsn, "SELECT count(*) FROM customers", "SELECT count(*) FROM orders"):
        for warm in range(1, 4):
            writer.execute("INSERT INTO customers VALUES (%s)", [warm])
            reader.execute("INSERT INTO orders VALUES (%s, %s)", [warm, warm])
            reader.execute("SELECT id FROM customers WHERE id = 7")
        if HOW == "timeout":
            writer.execute("SET statement_timeout = '100ms'")
        fault = Isolation(c, "shared")
        fault.cut()
        insert = Background(lambda: writer.execute("INSERT INTO customers VALUES (7)").statusmessage)
        time.sleep(0.1)
        if HOW == "cancel":
            writer.cancel()
        time.sleep(0.1)
        others = Background(lambda: (answer(reader, "SELECT id FROM customers WHERE id = 7"), answer(reader, "INSERT INTO orders VALUES (7, 7)")))
        others.join(0.3)
        fault.lose()
        others.join(30)
        insert.join(30)
    seen, order = others.result
    after = connect(dsn)
    final, orphans = answer(after, "SELECT id FROM customers WHERE id = 7"), answer(after, ORPHANS)
    print(f"the writer got {insert.result} {insert.message}\nanother client read {seen}, and its order got {order}")
    print(f"after the failover: customer {final}, orders without a customer {orphans}")
    verdict((seen != [(7,)] or final == seen) and orphans == [], f"expected what was read to stay and no orphan; read {seen}, final {final}, orphans {orphans}")
