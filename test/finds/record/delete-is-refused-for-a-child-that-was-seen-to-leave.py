#!/usr/bin/python3
"""One transaction marks a customer as merged and gives its orders, in another store, to a second customer. Its router is paused just after the decision.
A READ COMMITTED delete of the merged customers must not get 23503 (P6, P7). The control pauses nothing."""
import pathlib
import signal
import sys
import threading
import time

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from rig import CONTROL, answer, cluster, connect, send, verdict

with cluster("shared,s1", nodes=1) as c:
    writer, client = map(connect, c.routers())
    writer.execute("""CREATE TABLE customers (id int PRIMARY KEY, merged boolean); INSERT INTO customers VALUES (1), (2);
        CREATE TABLE orders (id int PRIMARY KEY, customer int REFERENCES customers); INSERT INTO orders VALUES (1, 1);
        CREATE FUNCTION slow() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN PERFORM pg_sleep(0.5); RETURN NULL; END $$;
        CREATE CONSTRAINT TRIGGER slow AFTER UPDATE ON customers INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION slow()""")
    c.split("sales", "orders", "s1")
    for name in "coordinator-1", "coordinator-2":  # which would end the window after 0.7 s
        c("dev", "stop", name, "--dir", c.dir)
    router, decider = c.pids("router-1"), connect(c.primary("shared")["dsn"])
    writer.execute("BEGIN; UPDATE customers SET merged = true WHERE id = 1; UPDATE orders SET customer = 2")
    commit = threading.Thread(target=answer, args=(writer, "COMMIT"))
    commit.start()
    while commit.is_alive() and not decider.execute("SELECT FROM pg_stat_activity WHERE wait_event = 'PgSleep' AND query LIKE 'COMMIT%'").fetchall():
        time.sleep(0.005)
    if CONTROL:
        commit.join()
    else:
        c.paused += router
        send(router, signal.SIGSTOP)
    while not client.execute("SELECT FROM customers WHERE merged").fetchall():
        time.sleep(0.01)
    got = answer(client, "DELETE FROM customers WHERE merged")
    c.resume()
    commit.join()
    verdict(got in ("DELETE 1", "ERROR 40001"), f"expected DELETE 1 of the merged customer, got {got}")
