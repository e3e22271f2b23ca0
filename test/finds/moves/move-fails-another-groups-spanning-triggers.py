#!/usr/bin/python3
"""Orders have moved for good, and their AFTER trigger writes the first store. Other groups, which have nothing to do with them, are then moved to
the orders' store. For up to 3 s of each move, every insert of an order gets 0A000, "store s1 does not own this table". No fault is needed.
CONTROL=1 moves those groups to a third store.

Breaks B3, V4 and W2. Cause: cleave.retire_seals (catalogedit/schema/19_spent_guards.sql) hands a placeholder's spent read guard to cleave.mould, until
a mover drops it. cleave.hand_triggers and cleave.skip_triggers (58_handed_triggers.sql) plan SELECT FROM cleave.mould, which runs that guard.
"""
import collections
import threading
import time

import psycopg
from movekit import run

from rig import CONTROL, cluster, connect, verdict

OTHERS = ["a", "b", "c", "d"]
SCHEMA = """
CREATE TABLE orders (id serial PRIMARY KEY); CREATE TABLE audit (id int PRIMARY KEY);
CREATE FUNCTION note() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN INSERT INTO audit VALUES (NEW.id); RETURN NULL; END $$;
CREATE TRIGGER note AFTER INSERT ON orders FOR EACH ROW EXECUTE FUNCTION note();
""" + "".join(f"CREATE TABLE {table} (id int PRIMARY KEY);" for table in OTHERS)


def buy():
    while not stop.wait(0.02):
        try:
            conn.execute("INSERT INTO orders DEFAULT VALUES")
        except psycopg.Error as error:
            if error.sqlstate != "40001":
                errors[f"{error.sqlstate} {str(error).splitlines()[0]}"] += 1


stop, errors = threading.Event(), collections.Counter()
with cluster("shared,s1,s2", nodes=1, routers=1) as c:
    conn = connect(c.routers()[0])
    conn.execute(SCHEMA)
    c.split("orders", "orders", "s1")
    time.sleep(4)  # for that move's own spent guards
    buyer = threading.Thread(target=buy, daemon=True)
    buyer.start()
    for table in OTHERS:
        c("group", "create", table, "--owner", table, "--tables", table)
        assert run(c, "move", table, "--to", "s2" if CONTROL else "s1")
    stop.set()
    buyer.join()
    verdict(not errors, f"expected no order to fail beside other groups' moves, got {dict(errors)}")
