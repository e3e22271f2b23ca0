#!/usr/bin/python3
# Judges time.
"""A subscriber needs about 50 s to apply one transaction of 80 MB. From a PostgreSQL with its default settings it gets that at the first try. From a managed store it
is cut off part of the way through, starts the transaction again, and is cut off again, without end. Its feed stands still, and the slot keeps the log. No fault is needed.

Breaks docs/feeds.md ("the reader then gets every committed event in order").
"""
import pathlib
import sys
import time

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from feedkit import logical, until
from rig import CONTROL, PORT, connect, plain, verdict

ROWS = 800
TABLE = "CREATE TABLE scans (id int PRIMARY KEY, image text); ALTER TABLE scans ALTER image SET STORAGE EXTERNAL"
SLOW = """CREATE SEQUENCE applied; CREATE FUNCTION work() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN PERFORM nextval('public.applied'), pg_sleep(%s); RETURN NEW; END $$;
    CREATE TRIGGER work BEFORE INSERT ON scans FOR EACH ROW EXECUTE FUNCTION work(); ALTER TABLE scans ENABLE ALWAYS TRIGGER work""" % (0 if CONTROL else 0.055)

with logical("shared", nodes=1) as c, plain(settings="-c wal_level=logical") as reference, plain(PORT + 198) as elsewhere:
    publishers, subscribers = {"ours": c.routers()[0], "theirs": reference}, {}
    for name, dsn in publishers.items():
        connect(dsn).execute(f"{TABLE}; CREATE PUBLICATION changes FOR TABLE scans")
        connect(elsewhere).execute(f"CREATE DATABASE {name}")
        conn = subscribers[name] = connect(elsewhere, dbname=name)
        conn.execute(f"{TABLE}; {SLOW}")
        conn.execute(f"CREATE SUBSCRIPTION {name} CONNECTION '{dsn}' PUBLICATION changes WITH (copy_data = false, streaming = off)")
    for dsn in publishers.values():
        connect(dsn).execute(f"INSERT INTO scans SELECT i, repeat('x', 100000) FROM generate_series(1, {ROWS}) i")
    count = lambda name: subscribers[name].execute("SELECT count(*) FROM scans").fetchone()[0]
    began = time.monotonic()
    assert until(lambda: count("theirs") == ROWS, 80)
    took = time.monotonic() - began
    until(lambda: count("ours") == ROWS, 110 - took)
    tried = subscribers["ours"].execute("SELECT last_value FROM applied").fetchone()[0]
    verdict(count("ours") == ROWS, f"expected {ROWS} rows, as from one PostgreSQL after {took:.0f} s, got {count('ours')} after {time.monotonic() - began:.0f} s and {tried} applied inserts")
