#!/usr/bin/python3
"""An order's lines have an AFTER DELETE trigger that gives the item back to the stock, in another store. An order is being deleted through a router of
format 11, and has cascaded to its lines, when the stores are upgraded. The delete commits, and its trigger never fires: the item is not given back, with no error.
A row lock keeps the delete under way, and no fault is needed. CONTROL=1 ends the delete before the upgrade.

Breaks W2, B2, T1 and deploy.md's "Old routers serve meanwhile". Cause: format 12 gives the stand-ins other names (cleave.handed_triggers), so the upgrade's
cleave.reconcile, by cleave.follow_triggers, removes them and makes new ones, and shuts no writer out. PostgreSQL skips a cascade's queued trigger that has gone.
"""
import time
from concurrent.futures import ThreadPoolExecutor

from upgrade_kit import OLD, names, restart_as_new, until, use

from rig import CONTROL, answer, cluster, connect, verdict

SCHEMA = """
CREATE TABLE stock (id int PRIMARY KEY, n int); INSERT INTO stock VALUES (1, 97);
CREATE TABLE orders (id int PRIMARY KEY); INSERT INTO orders VALUES (1), (2), (3);
CREATE TABLE lines (id serial PRIMARY KEY, o int REFERENCES orders ON DELETE CASCADE, item int); INSERT INTO lines (o, item) SELECT id, 1 FROM orders;
CREATE TABLE notes (o int REFERENCES orders ON DELETE CASCADE, body text); INSERT INTO notes SELECT id FROM orders;
CREATE TABLE payments (o int REFERENCES orders ON DELETE CASCADE);
CREATE FUNCTION give_back() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN UPDATE stock SET n = n + 1 WHERE id = OLD.item; RETURN NULL; END $$;
CREATE TRIGGER give_back AFTER DELETE ON lines FOR EACH ROW EXECUTE FUNCTION give_back()"""

use(OLD)
with cluster("shared,s1", nodes=1) as c, ThreadPoolExecutor() as threads:
    deleter, holder = (connect(c.routers()[0]) for _ in range(2))
    deleter.execute(SCHEMA)
    c.split("orders", "orders,lines,notes,payments", "s1")
    store, movers = connect(c.primary("s1")["dsn"]), names(c, "movers")
    assert until(lambda: not store.execute("TABLE cleave.spent_seals").fetchall(), 60)
    deleter.execute("DELETE FROM orders WHERE id = 1")
    holder.execute("BEGIN")
    holder.execute("UPDATE notes SET body = 'late' WHERE o = 2")
    deleted = threads.submit(answer, deleter, "DELETE FROM orders WHERE id = 2")
    while not deleted.done() and not store.execute("SELECT FROM pg_locks WHERE locktype = 'transactionid' AND NOT granted").rowcount:
        time.sleep(0.05)
    if CONTROL:
        holder.execute("COMMIT")
        deleted.result()
    upgraded = threads.submit(restart_as_new, c, *movers, "coordinator-2")
    until(upgraded.done, 20)  # it may wait for the delete
    holder.execute("COMMIT")
    print("the delete:", deleted.result())
    upgraded.result()
    gone = 3 - deleter.execute("SELECT count(*) FROM orders").fetchone()[0]
    back = deleter.execute("SELECT n - 97 FROM stock").fetchone()[0]
    verdict(back == gone, f"expected an item back for each of {gone} deleted orders, got {back}")
