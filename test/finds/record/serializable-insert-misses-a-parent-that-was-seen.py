#!/usr/bin/python3
"""A transaction writes an order and its invoice in two stores, and its router is paused just after the decision. A SERIALIZABLE transaction sees the order,
and inserts a shipment that refers to a carrier and to that invoice. It must not get 23503 (P6, P7). Nor must a lone insert under a default of
REPEATABLE READ. The control pauses nothing."""
import pathlib
import signal
import sys
import threading
import time

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from rig import CONTROL, answer, cluster, connect, send, verdict

TRIES = [
    ("BEGIN ISOLATION LEVEL SERIALIZABLE; TABLE orders", "INSERT INTO shipments VALUES (1, 1)"),
    ("BEGIN ISOLATION LEVEL SERIALIZABLE; SET CONSTRAINTS ALL DEFERRED; TABLE orders", "INSERT INTO shipments VALUES (NULL, 1)"),
    ("SET default_transaction_isolation = 'repeatable read'", "INSERT INTO shipments VALUES (1, 1)"),
    ("BEGIN", "INSERT INTO shipments VALUES (1, 1)"),
]

with cluster("shared,s1", nodes=1) as c:
    dsns = c.routers()
    writer, client = map(connect, dsns)
    writer.execute("""CREATE TABLE carriers (id int PRIMARY KEY); INSERT INTO carriers VALUES (1); CREATE TABLE invoices (id int PRIMARY KEY);
        CREATE TABLE orders (id int PRIMARY KEY); CREATE TABLE shipments (carrier int REFERENCES carriers, invoice int REFERENCES invoices);
        CREATE FUNCTION slow() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN PERFORM pg_sleep(0.5); RETURN NULL; END $$;
        CREATE CONSTRAINT TRIGGER slow AFTER INSERT ON orders INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION slow()""")
    c.split("g", "orders,shipments", "s1")
    for name in "coordinator-1", "coordinator-2":  # which would end the window after 0.7 s
        c("dev", "stop", name, "--dir", c.dir)
    router, decider = c.pids("router-1"), connect(c.primary("s1")["dsn"])
    writer.execute("BEGIN; INSERT INTO orders VALUES (1); NOTIFY decides; INSERT INTO invoices VALUES (1)")
    commit = threading.Thread(target=answer, args=(writer, "COMMIT"))
    commit.start()
    while commit.is_alive() and not decider.execute("SELECT FROM pg_stat_activity WHERE wait_event = 'PgSleep' AND query LIKE 'COMMIT%'").fetchall():
        time.sleep(0.005)
    if CONTROL:
        commit.join()
    else:
        c.paused += router
        send(router, signal.SIGSTOP)
    while not client.execute("TABLE orders").fetchall():
        time.sleep(0.01)
    refused = []
    for first, insert in TRIES:
        with connect(dsns[1]) as conn:
            conn.execute(first)
            print(f"{first}; {insert}:", got := answer(conn, insert))
            if got == "ERROR 23503":
                refused.append(first)
    c.resume()
    commit.join()
    verdict(not refused, f"expected the invoice of an order that was seen to count as a parent, got 23503 after {refused}")
