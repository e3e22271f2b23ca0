#!/usr/bin/python3
"""A router that was paused, or is cut from the first store, during a schema change answers by the new schema or with 40001.
The control has no fault."""
import threading
import time

from hosts import hosts
from rig import CONTROL, answer, connect, verdict

VIEW = "CREATE OR REPLACE VIEW billed AS SELECT o.id, i.amount * {} AS amount FROM orders o JOIN invoices i USING (id)"
READ = "SELECT id, amount FROM billed"

with hosts("shared,s1,s2") as c:
    admin, reader = connect(c.routers()[0], prepare_threshold=None), connect(c.routers()[1], prepare_threshold=None)
    admin.execute("CREATE TABLE orders (id int PRIMARY KEY); CREATE TABLE invoices (id int PRIMARY KEY, amount int)")
    admin.execute("INSERT INTO orders VALUES (1); INSERT INTO invoices VALUES (1, 10)")
    admin.execute(VIEW.format(1))
    c.split("orders", "orders", "s1")
    c.split("invoices", "invoices", "s2")
    wrong = []

    def judge(what: str, got: object, expected: object) -> None:
        print(f"{what}: expected {expected}, got {got}", flush=True)
        if got not in (expected, "ERROR 40001"):
            wrong.append(what)

    for factor in (2, 3, 4):
        answer(reader, READ)
        if not CONTROL:
            c.pause("router-2")
        admin.execute(VIEW.format(factor))
        threading.Timer(0.2, c.resume).start()
        judge("sent after the change, to a router that was paused", answer(reader, READ), [(1, 10 * factor)])
        time.sleep(1)

    answer(reader, READ)
    if not CONTROL:
        c.cut("router-2", c.members("shared"))
    admin.execute(VIEW.format(5))
    for wait in (0, 5, 10):
        time.sleep(wait)
        judge(f"after {wait} s more, on a router that is cut from the first store", answer(reader, READ), [(1, 50)])
    verdict(not wrong, f"expected the new view's rows or 40001; {len(wrong)} of 6 reads gave the old view's")
