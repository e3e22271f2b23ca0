#!/usr/bin/python3
"""A procedure's own COMMIT waits for the standbys even with synchronous_commit = off, so nobody reads a row that a failover then
loses. CONTROL=1 leaves the setting alone.
"""
import time

from helpers import Background, Isolation, busy
from rig import CONTROL, answer, cluster, connect, verdict

ORPHANS = "SELECT o.id FROM orders o LEFT JOIN customers c ON c.id = o.customer WHERE c.id IS NULL"

with cluster("shared,s1") as c:
    dsn = c.routers()[0]
    writer, reader = connect(dsn), connect(dsn)
    writer.execute("CREATE TABLE customers (id int PRIMARY KEY); CREATE TABLE orders (id int PRIMARY KEY, customer int REFERENCES customers)")
    writer.execute("CREATE PROCEDURE import(id int) LANGUAGE plpgsql AS $$ BEGIN INSERT INTO customers VALUES (id); COMMIT; END $$")
    c.split("orders", "orders", "s1")
    if not CONTROL:
        writer.execute("SET synchronous_commit = off")
    with busy(dsn, "SELECT count(*) FROM customers", "SELECT count(*) FROM orders"):
        for warm in range(1, 4):
            writer.execute(f"CALL import({warm})")
            reader.execute("INSERT INTO orders VALUES (%s, %s)", [warm, warm])
            reader.execute("SELECT id FROM customers WHERE id = 7")
        fault = Isolation(c, "shared")
        fault.cut()
        call = Background(lambda: writer.execute("CALL import(7)").statusmessage)
        time.sleep(0.1)
        others = Background(lambda: (answer(reader, "SELECT id FROM customers WHERE id = 7"), answer(reader, "INSERT INTO orders VALUES (7, 7)")))
        others.join(0.3)
        fault.lose()
        others.join(30)
        call.join(30)
    seen, order = others.result
    after = connect(dsn)
    final, orphans = answer(after, "SELECT id FROM customers WHERE id = 7"), answer(after, ORPHANS)
    print(f"the caller got {call.result} {call.message}\nanother client read {seen}, and its order got {order}")
    verdict((seen != [(7,)] or final == seen) and orphans == [], f"expected what was read to stay and no orphan; read {seen}, final {final}, orphans {orphans}")
