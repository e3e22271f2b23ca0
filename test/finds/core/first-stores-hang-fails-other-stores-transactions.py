#!/usr/bin/python3
# Judges time.
"""One trigger of a table in the first store says CURRENT_TIMESTAMP. When that store hangs, every client whose transactions use only a moved table
hangs for 20 s, and then gets 40001. Breaks T11 ("other work goes on") and T13.
CONTROL=1 has now() in the trigger.
"""
import pathlib
import sys
import threading
import time

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from rig import CONTROL, answer, cluster, connect, verdict

STAMP = "now()" if CONTROL else "CURRENT_TIMESTAMP"

with cluster("shared,s1", nodes=1, routers=1) as c:
    dsn = c.routers()[0]
    connect(dsn).execute(f"""CREATE TABLE note (k serial PRIMARY KEY, v int); CREATE TABLE person (k int PRIMARY KEY, at timestamptz);
        CREATE FUNCTION stamp() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.at := {STAMP}; RETURN NEW; END';
        CREATE TRIGGER stamp BEFORE UPDATE ON person FOR EACH ROW EXECUTE FUNCTION stamp()""")
    c.split("g", "note", "s1")
    seen, done = [], threading.Event()

    def work() -> None:
        db = connect(dsn)
        while not done.wait(0.02):
            start = time.monotonic()
            got = [answer(db, sql) for sql in ("BEGIN", "INSERT INTO note (v) VALUES (1)", "COMMIT")]
            seen.append((time.monotonic() - start, got[1] == "INSERT 0 1" and got[2] == "COMMIT"))

    clients = [threading.Thread(target=work, daemon=True) for _ in range(8)]
    for client in clients:
        client.start()
    time.sleep(2)
    c.pause(c.primary("shared")["name"])
    time.sleep(5)
    done.set()
    until = time.monotonic() + 30
    for client in clients:
        client.join(max(0, until - time.monotonic()))
    hung, failed, slowest = sum(t.is_alive() for t in clients), sum(not ok for _, ok in seen), max(seen)[0]
    verdict(not hung and not failed and slowest < 3, f"of {len(seen)} transactions in s1, {failed} failed, and the slowest took {slowest:.1f} s; {hung} of 8 clients still hang")
