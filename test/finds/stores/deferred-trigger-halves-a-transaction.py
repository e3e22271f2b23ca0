#!/usr/bin/python3
"""A cross-store commit is whole after a failover although a deferred trigger runs SET LOCAL synchronous_commit = off. LOSE=s1 loses
the other store's primary. CONTROL=1 has the trigger set something else.
"""
import os
import time

from helpers import Background, Isolation, busy
from rig import CONTROL, answer, cluster, connect, verdict

SETTING = "work_mem = '8MB'" if CONTROL else "synchronous_commit = off"

with cluster("shared,s1") as c:
    dsn = c.routers()[0]
    conn = connect(dsn)
    conn.execute(f"CREATE FUNCTION at_commit() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN SET LOCAL {SETTING}; RETURN NULL; END $$")
    for table in ("orders", "invoices"):
        conn.execute(f"CREATE TABLE {table} (id int PRIMARY KEY)")
        conn.execute(f"CREATE CONSTRAINT TRIGGER at_commit AFTER INSERT ON {table} INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION at_commit()")
    c.split("billing", "invoices", "s1")

    def begin(order: int) -> None:
        conn.execute(f"BEGIN; INSERT INTO orders VALUES ({order}); INSERT INTO invoices VALUES ({order})")

    with busy(dsn, "SELECT count(*) FROM orders", "SELECT count(*) FROM invoices"):
        for warm in range(1, 4):
            begin(warm)
            conn.execute("COMMIT")
        fault = Isolation(c, os.environ.get("LOSE", "shared"))
        begin(7)
        fault.cut()
        commit = Background(lambda: conn.execute("COMMIT").statusmessage)
        commit.join(0.3)
        fault.lose()
        commit.join(30)
    time.sleep(5)
    after = connect(dsn)
    order, invoice = (answer(after, f"SELECT id FROM {table} WHERE id = 7") for table in ("orders", "invoices"))
    print(f"COMMIT got {commit.result} {commit.message}")
    verdict(order == invoice, f"expected both rows or neither; got order {order} and invoice {invoice}")
