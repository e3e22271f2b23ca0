#!/usr/bin/python3
"""The first transactions after an upgrade from 0.3.0 store two different values of CURRENT_TIMESTAMP, one by a column's default and one by a
trigger, so that an invoice is older than its order. Breaks E5 and T1.

CLEAVE_OF_FORMAT_5 names a build of commit ba62834. CONTROL=1 restarts the same processes with no change of version.
"""
import contextlib
import itertools
import os
import sys
import threading
import time

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.dirname(sys.path[0]))
import psycopg
import rig
from rig import CONTROL, cluster, connect, verdict

SCHEMA = """CREATE TABLE stock (id int PRIMARY KEY, n int); INSERT INTO stock SELECT g, 1000000 FROM generate_series(0, 2) g;
    CREATE TABLE orders (id int PRIMARY KEY, at timestamptz DEFAULT current_timestamp, item int REFERENCES stock);
    CREATE TABLE invoices (id serial PRIMARY KEY, order_id int REFERENCES orders, at timestamptz DEFAULT now());
    CREATE TABLE log (order_id int, at timestamp DEFAULT localtimestamp);
    CREATE FUNCTION stamp() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN NEW.at := CURRENT_TIMESTAMP; RETURN NEW; END $$;
    CREATE TRIGGER stamp BEFORE INSERT ON invoices FOR EACH ROW EXECUTE FUNCTION stamp()"""
ids, done, new = itertools.count(1), threading.Event(), rig.CLEAVE


def sell():
    while not done.wait(0.05):
        with contextlib.suppress(psycopg.Error):
            conn = connect(dsn)
            while not done.wait(0.05):
                n = next(ids)
                for sql in ("BEGIN", f"INSERT INTO orders (id, item) VALUES ({n}, {n % 3})", f"INSERT INTO invoices (order_id) VALUES ({n})",
                            f"INSERT INTO log VALUES ({n})", f"UPDATE stock SET n = n - 1 WHERE id = {n % 3}", "COMMIT"):
                    conn.execute(sql)


rig.CLEAVE = new if CONTROL else os.environ["CLEAVE_OF_FORMAT_5"]
with cluster("shared,s1", nodes=1, routers=1) as c:
    dsn = c.routers()[0]
    connect(dsn).execute(SCHEMA)
    c.split("sales", "orders", "s1")
    c.split("billing", "invoices", "s1", finish=False)
    for _ in range(3):
        threading.Thread(target=sell, daemon=True).start()
    first = next(ids)
    c.upgrade(new)
    time.sleep(4)
    done.set()
    got = connect(dsn).execute(f"SELECT o.id - {first}, (o.at - i.at)::text FROM orders o JOIN invoices i ON order_id = o.id WHERE o.at <> i.at AND o.id > {first}").fetchall()
    verdict(not got, f"expected one time in each transaction, got these differences: {got}")
