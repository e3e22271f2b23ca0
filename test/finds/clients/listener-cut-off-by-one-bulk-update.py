#!/usr/bin/python3
"""A listener gets every notification of an UPDATE of 50,000 rows, whether it is idle or in a transaction meanwhile.

CONTROL=1 updates 5,000 rows.
"""
import pathlib
import sys
import threading
import time

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from rig import CONTROL, cluster, connect, plain, verdict
from wire import Client, query

ROWS = 5000 if CONTROL else 50000
SCHEMA = f"""
CREATE TABLE products (k int PRIMARY KEY, price int, about text);
INSERT INTO products SELECT k, 1, repeat('x', 500) FROM generate_series(1, {ROWS}) k;
CREATE FUNCTION announce() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN PERFORM pg_notify('changes', to_json(NEW)::text); RETURN NULL; END $$;
CREATE TRIGGER announce AFTER UPDATE ON products FOR EACH ROW EXECUTE FUNCTION announce()
"""


def heard(dsn: str, busy: bool) -> tuple[int, list[str]]:
    writer, listener = connect(dsn), Client(dsn, timeout=60)
    listener.ask(query("LISTEN changes"))
    if busy:
        listener.ask(query("BEGIN"))
    update = threading.Thread(target=writer.execute, args=("UPDATE products SET price = price + 1",))
    update.start()
    if busy:
        update.join()
        time.sleep(3)
    replies = listener.ask(query("COMMIT") if busy else b"", until="A", times=ROWS)
    update.join()
    listener.end()
    return sum(r.startswith("A ") for r in replies), [r for r in replies if r.startswith("FATAL")] + listener.errors


with cluster("shared,s1", nodes=1, routers=1) as c, plain() as reference:
    dsn, wrong = c.routers()[0], False
    for each in (dsn, reference):
        connect(each).execute(SCHEMA)
    for name, busy in (("idle", False), ("in a transaction", True)):
        got, expected = heard(dsn, busy), heard(reference, busy)
        print(f"{name}: expected {expected}, got {got}", flush=True)
        wrong |= got != expected
    verdict(not wrong, "expected every notification")
