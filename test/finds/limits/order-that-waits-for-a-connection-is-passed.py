#!/usr/bin/python3
# Expected to fail, by a race.
"""An open order that has been shown an id waits over 1 s for one of its router's pooled connections, with no fault and no deadlock.
Another router's order then passes it, and it gets 40001. The pool has 8 places here, which is the default from 64 routers on.

The control leaves one place free, and has the order's client think for as long instead. On one PostgreSQL both orders commit.
Breaks C1 and hot-rows.md, by which an order is passed only "if it may be in a deadlock, or is held up by a fault".

Cause: Tx.Activity in internal/router/txn/activity.go counts only a wait for the client, or a backend that is running. So KeepRenewing does not renew a
ticket whose session waits for a place, a paced login or a shared rehearsal, and ticketPatience in internal/hot/queue runs out.
"""
import time

from crowd import SELL, STOCK, Client, deferred, heat
from rig import CONTROL, cluster, connect, verdict

SCHEMA = STOCK + """
CREATE TABLE hold (id bigserial PRIMARY KEY);
CREATE TABLE bill (amount int);
CREATE FUNCTION rounded() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN NEW.amount := NEW.amount / 10 * 10; RETURN NEW; END $$;
CREATE TRIGGER rounded BEFORE INSERT ON bill FOR EACH ROW EXECUTE FUNCTION rounded();
"""
FIRST, REST = ("BEGIN", SELL, "INSERT INTO hold DEFAULT VALUES RETURNING id"), ("INSERT INTO bill VALUES (55)", "COMMIT")

with cluster("shared,s1", nodes=1) as c:
    c.configure("pool: {size: 8}")
    busy, other = c.routers()
    connect(busy).execute(SCHEMA)
    c.split("billing", "bill", "s1")
    order, rival, clerks = Client(busy), Client(other), [Client(busy) for _ in range(7 if CONTROL else 8)]
    for dsn, client in ((busy, order), (other, rival)) * 2:  # so that both know this kind of order
        heat(dsn)
        for sql in FIRST + REST:
            client(sql).result()
    for clerk in clerks:
        for sql in ("BEGIN", "INSERT INTO bill VALUES (10)"):
            clerk(sql).result()
    heat(busy)
    before = deferred(c)
    for sql in FIRST:
        order(sql).result()
    assert deferred(c) > before, "nothing was deferred"
    order(REST[0], 0.1)
    theirs = [rival(sql, 0.1) for sql in FIRST + REST][-1]
    time.sleep(6)  # longer than the queue's patience on a slow machine, and shorter than the pool's
    for clerk in clerks:
        clerk("COMMIT").result()
    got = order("COMMIT").result(), theirs.result()
    verdict(got == ("COMMIT", "COMMIT"), f"expected both orders to commit, got {got}")
