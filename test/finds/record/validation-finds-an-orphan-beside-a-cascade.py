#!/usr/bin/python3
"""A delete cascades to another store, and is decided while VALIDATE CONSTRAINT of that key is running. Its router is paused just then.
There never is an orphan, so the validation must not get 23503 (P3, P7). The control pauses nothing."""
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
    writer.execute("""CREATE TABLE customers (id int PRIMARY KEY); INSERT INTO customers SELECT generate_series(1, 150000);
        CREATE TABLE orders (customer int PRIMARY KEY); INSERT INTO orders TABLE customers;
        ALTER TABLE orders ADD CONSTRAINT k FOREIGN KEY (customer) REFERENCES customers ON DELETE CASCADE NOT VALID;
        CREATE TABLE purges (id int PRIMARY KEY, n int); INSERT INTO purges VALUES (1, 0); CREATE TABLE go ();
        CREATE FUNCTION slow() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN WHILE NOT EXISTS (TABLE go) LOOP PERFORM pg_sleep(0.005); END LOOP; RETURN NULL; END $$;
        CREATE CONSTRAINT TRIGGER slow AFTER UPDATE ON purges INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION slow()""")
    c.split("sales", "orders", "s1")
    for name in "coordinator-1", "coordinator-2":  # which would end the window after 0.7 s
        c("dev", "stop", name, "--dir", c.dir)
    router, decider = c.pids("router-1"), connect(c.primary("shared")["dsn"])
    children = connect(c.primary("s1")["dsn"])

    def decide_in_validation() -> None:
        end = time.monotonic() + 20
        while time.monotonic() < end and not children.execute("SELECT FROM pg_stat_activity WHERE query ~ '^FETCH.*cleave_keys'").fetchall():
            time.sleep(0.005)
        decider.execute("INSERT INTO go DEFAULT VALUES")

    writer.execute("BEGIN; UPDATE purges SET n = 1 WHERE id = 1; DELETE FROM customers WHERE id % 3000 = 0")
    commit = threading.Thread(target=answer, args=(writer, "COMMIT"))
    commit.start()
    while commit.is_alive() and not decider.execute("SELECT FROM pg_stat_activity WHERE wait_event = 'PgSleep' AND query LIKE 'COMMIT%'").fetchall():
        time.sleep(0.005)
    if not CONTROL:
        c.paused += router
        send(router, signal.SIGSTOP)
    threading.Thread(target=decide_in_validation, daemon=True).start()
    got = answer(client, "ALTER TABLE orders VALIDATE CONSTRAINT k")
    c.resume()
    commit.join()
    verdict(got in ("ALTER TABLE", "ERROR 40001"), f"expected the key to be valid, got {got}")
