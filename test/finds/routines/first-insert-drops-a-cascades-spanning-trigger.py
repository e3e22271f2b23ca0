#!/usr/bin/python3
"""An order's lines have two triggers that use the stock in another store: BEFORE INSERT takes the price, and AFTER DELETE gives the item back.
An order is being deleted, and has cascaded to its lines, when their table gets its first insert since the flip. The delete commits, and its trigger
never fires: the item is not given back, with no error. A row lock keeps the delete under way, and no fault is needed. CONTROL=1 leaves the insert out.

Breaks W2, B2 and T1. Cause: cleave.stand_in_for_row_triggers (58_headed_triggers.sql) has cleave.stand_in_for_triggers remove the AFTER triggers'
stand-ins and make new ones, and shuts no writer out. PostgreSQL looks a cascade's queued trigger up again when it fires, and skips one that has gone.
"""
import os
import sys
import time
from concurrent.futures import ThreadPoolExecutor

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.dirname(sys.path[0]))
from rig import CONTROL, answer, cluster, connect, verdict

SCHEMA = """
CREATE TABLE stock (id int PRIMARY KEY, n int, price int); INSERT INTO stock VALUES (1, 97, 5);
CREATE TABLE orders (id int PRIMARY KEY); INSERT INTO orders VALUES (1), (2), (3);
CREATE TABLE lines (id serial PRIMARY KEY, o int REFERENCES orders ON DELETE CASCADE, item int, price int); INSERT INTO lines (o, item) SELECT id, 1 FROM orders;
CREATE TABLE notes (o int REFERENCES orders ON DELETE CASCADE, body text); INSERT INTO notes SELECT id FROM orders;
CREATE TABLE payments (o int REFERENCES orders ON DELETE CASCADE);
CREATE FUNCTION give_back() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN UPDATE stock SET n = n + 1 WHERE id = OLD.item; RETURN NULL; END $$;
CREATE TRIGGER give_back AFTER DELETE ON lines FOR EACH ROW EXECUTE FUNCTION give_back();
CREATE FUNCTION price() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN SELECT s.price INTO NEW.price FROM stock s WHERE id = NEW.item; RETURN NEW; END $$;
CREATE TRIGGER price BEFORE INSERT ON lines FOR EACH ROW EXECUTE FUNCTION price()"""

with cluster("shared,s1", nodes=1, routers=1) as c, ThreadPoolExecutor() as threads:
    deleter, holder, inserter = (connect(c.routers()[0]) for _ in range(3))
    deleter.execute(SCHEMA)
    c.split("orders", "orders,lines,notes,payments", "s1")
    store = connect(c.primary("s1")["dsn"])
    while store.execute("TABLE cleave.spent_seals").fetchall():
        time.sleep(0.2)
    deleter.execute("DELETE FROM orders WHERE id = 1")
    holder.execute("BEGIN")
    holder.execute("UPDATE notes SET body = 'late' WHERE o = 2")
    deleted = threads.submit(answer, deleter, "DELETE FROM orders WHERE id = 2")
    while not deleted.done() and not store.execute("SELECT FROM pg_locks WHERE locktype = 'transactionid' AND NOT granted").rowcount:
        time.sleep(0.05)
    inserted = threads.submit(answer, inserter, "SELECT" if CONTROL else "INSERT INTO lines (o, item) VALUES (3, 1)")
    for _ in range(100):  # it may wait for the delete
        if not inserted.done():
            time.sleep(0.05)
    holder.execute("COMMIT")
    print("the delete:", deleted.result(), "the insert:", inserted.result())
    gone = 3 - deleter.execute("SELECT count(*) FROM orders").fetchone()[0]
    back = deleter.execute("SELECT n - 97 FROM stock").fetchone()[0]
    verdict(back == gone, f"expected an item back for each of {gone} deleted orders, got {back}")
