#!/usr/bin/python3
# Expected to fail.
"""A trigger that spans stores takes stock by `UPDATE ... SET units = units - 1 WHERE item = ... AND units >= 1`. `cleave check` says that
this statement is a holder because "it locks or deletes the row", and advises to drop the lock and write the very update that it is.
The true reason, that a router runs it for a trigger and never batches those, is not given. Breaks H33. CONTROL=1 moves nothing.

Cause: holdNamed in internal/router/deferral/hold.go falls back on that reason when the statement has no obstacle of its own.
"""
import json
import pathlib
import sys
import threading
import time

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from rig import CONTROL, answer, cluster, connect, verdict

with cluster("shared,s1", nodes=1, routers=1) as c:
    dsn = c.routers()[0]
    connect(dsn).execute("""
        CREATE TABLE stock (item int PRIMARY KEY, units int); INSERT INTO stock VALUES (1, 1000000);
        CREATE TABLE sales (id serial PRIMARY KEY, item int);
        CREATE FUNCTION take() RETURNS trigger LANGUAGE plpgsql AS $$
            BEGIN UPDATE stock SET units = units - 1 WHERE item = NEW.item AND units >= 1; RETURN NULL; END $$;
        CREATE TRIGGER take AFTER INSERT ON sales FOR EACH ROW EXECUTE FUNCTION take()""")
    if not CONTROL:
        c.split("g", "sales", "s1")
    stop = threading.Event()

    def sell():
        with connect(dsn) as conn:
            while not stop.wait(0.01):
                for sql in ("BEGIN", "INSERT INTO sales (item) VALUES (1)", "COMMIT"):
                    answer(conn, sql)

    sellers = [threading.Thread(target=sell) for _ in range(6)]
    for seller in sellers:
        seller.start()
    deadline, hot = time.monotonic() + 25, []
    try:
        while not hot and time.monotonic() < deadline:
            time.sleep(1)
            hot = json.loads(c("check", "--json", check=False).stdout).get("hot") or []
    finally:
        stop.set()
        for seller in sellers:
            seller.join()
    false = [(h["statement"], h["why"], h["change"][:60]) for h in hot if "locks or deletes" in h["why"] and "UPDATE stock" in h["statement"]]
    verdict(not false, f"expected no claim that a plain update locks or deletes its row, got {false}")
