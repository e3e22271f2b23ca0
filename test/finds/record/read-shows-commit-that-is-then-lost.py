#!/usr/bin/python3
"""A row that a read has shown survives a failover, although its writer reached its statement_timeout while the primary was cut from
its standbys. The control has no timeout.
"""
import threading
import time

from hosts import hosts
from rig import CONTROL, answer, connect, verdict

with hosts("shared,s1") as c:
    writer, reader = connect(c.routers()[0]), connect(c.routers()[1])
    reader.execute("CREATE TABLE customers (id int PRIMARY KEY); CREATE TABLE orders (id int PRIMARY KEY, customer int NOT NULL REFERENCES customers)")
    c.split("customers", "customers", "s1")
    primary = c.primary("s1")["name"]
    for warm in range(100, 110):
        answer(writer, f"INSERT INTO customers VALUES ({warm})")
        answer(reader, f"SELECT id FROM customers WHERE id = {warm}")
        answer(reader, f"INSERT INTO orders VALUES ({warm}, {warm})")
    if not CONTROL:
        writer.execute("SET statement_timeout = '100ms'")

    c.cut(primary, c.members("s1"))
    told = []
    write = threading.Thread(target=lambda: told.append(answer(writer, "INSERT INTO customers VALUES (1)")))
    write.start()
    time.sleep(0.2)
    seen = answer(reader, "SELECT id FROM customers WHERE id = 1")
    order = answer(reader, "INSERT INTO orders VALUES (1, 1)")
    write.join()
    time.sleep(3)

    customers = answer(reader, "SELECT id FROM customers WHERE id = 1")
    orders = answer(reader, "SELECT id, customer FROM orders WHERE id = 1")
    print(f"the writer was told {told[0]}; the reader saw {seen}, and its order got {order}")
    print(f"after the failover: customers {customers}, orders {orders}")
    verdict(customers == [(1,)] or seen != [(1,)] and orders == [],
            f"expected a customer that was read, or that has an order, to exist; got read={seen}, orders={orders}, customers={customers}")
