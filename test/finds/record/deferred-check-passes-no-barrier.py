#!/usr/bin/python3
"""A deferred key within one store finds a parent of a cross-store transaction that its client has seen, at COMMIT and at SET
CONSTRAINTS.
"""
import pathlib
import signal
import sys
import threading
import time

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from rig import CONTROL, answer, cluster, connect, send, verdict

with cluster("shared,s1") as c:
    dsns = c.routers()
    writer, client = connect(dsns[0]), connect(dsns[1])
    client.execute("""
        CREATE TABLE orders (id int PRIMARY KEY);
        CREATE TABLE invoices (id int PRIMARY KEY);
        CREATE TABLE payments (invoice int REFERENCES invoices DEFERRABLE INITIALLY DEFERRED);
        CREATE FUNCTION slow() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN PERFORM pg_sleep(0.15); RETURN NULL; END $$;
        CREATE CONSTRAINT TRIGGER slow AFTER INSERT ON orders INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION slow()""")
    c.split("billing", "invoices,payments", "s1")
    for warm in (100, 101):
        writer.execute(f"INSERT INTO orders VALUES ({warm}); INSERT INTO invoices VALUES ({warm})")
    router, decider = c.pids("router-1"), connect(c.primary("shared")["dsn"])
    results = []
    for key, check in enumerate(["COMMIT", "SET CONSTRAINTS ALL IMMEDIATE", "COMMIT"]):
        writer.execute(f"BEGIN; INSERT INTO orders VALUES ({key}); INSERT INTO invoices VALUES ({key})")
        client.execute(f"BEGIN; INSERT INTO payments VALUES ({key})")
        commit = threading.Thread(target=answer, args=(writer, "COMMIT"))
        commit.start()
        while commit.is_alive() and not decider.execute("SELECT FROM pg_stat_activity WHERE wait_event = 'PgSleep'").rowcount:
            time.sleep(0.005)
        if not CONTROL:
            c.paused += router
            send(router, signal.SIGSTOP)
        for _ in range(500):
            if seen := client.execute(f"SELECT id FROM orders WHERE id = {key}").fetchall():
                break
            time.sleep(0.005)
        if CONTROL:
            commit.join()
        got = answer(client, check)
        answer(client, "ROLLBACK")
        c.resume()
        commit.join()
        print(f"the client saw order {seen}; {check} got {got}; the invoice is {answer(client, f'SELECT id FROM invoices WHERE id = {key}')}", flush=True)
        if seen:
            results.append(got)
        time.sleep(1)
    if not results:
        raise RuntimeError("the writer never committed")
    verdict("ERROR 23503" not in results, f"expected the key to find the invoice of an order that the client had seen; got {results}")
