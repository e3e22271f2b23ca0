#!/usr/bin/python3
"""One transaction stores two different now()s, with no fault, if the router runs its first statement again.

Breaks E5 (a transaction has one now() in all stores) and T1. The recorder met it at a failover; here the trigger is that another
transaction writes the table across stores for the first time while the statement waits for a row.

Cause: the first try's pipeline ends with NowQuery, and TakeTime keeps that time. The try is then undone. Clock.Dropped forgets `from` but
keeps `now`, and Retry repeats the statement without ShareTime (AgainError.AsSent is false). So it reads its new transaction's own now(),
while all later statements are given the first try's.
"""
import time

from crowd import CONTROL, Client, cluster, connect, verdict

with cluster("shared,s1", nodes=1) as c:
    router = c.routers()[0]
    db = connect(router)
    for table in ("orders", "buyers", "payments"):
        db.execute(f"CREATE TABLE {table} (id int PRIMARY KEY, at timestamptz); INSERT INTO {table} SELECT generate_series(1, 3)")
    c.split("billing", "payments", "s1")
    first = "UPDATE orders SET at = now() WHERE id = (SELECT min(id) FROM buyers)"
    for _ in range(3):  # the router learns that this kind of transaction needs its time in another store
        for sql in ("BEGIN", first, "SELECT now() FROM payments", "COMMIT"):
            db.execute(sql)
    holder, payer = Client(router), Client(router)
    holder("BEGIN")
    holder("SELECT FROM orders WHERE id = 1 FOR UPDATE")
    paid = payer.thread.submit(lambda: [payer.conn.execute(sql) for sql in ("BEGIN", first, "UPDATE payments SET at = now() WHERE id = 1", "COMMIT")])
    time.sleep(0.3)
    if not CONTROL:
        db.execute("UPDATE payments SET at = NULL WHERE id = 2; UPDATE orders SET at = NULL WHERE id = 2")
    holder("ROLLBACK")
    paid.result()
    order, payment = db.execute("SELECT o.at::text, p.at::text FROM orders o JOIN payments p USING (id) WHERE id = 1").fetchone()
    verdict(order == payment, f"one transaction's now() was {order} in orders and {payment} in payments")
