#!/usr/bin/python3
"""After a FOR ALL TABLES feed has been carried, the rows of a CREATE TABLE AS in a function or DO block are in no feed. Later rows of that table are.

Promise: docs/feeds.md, "every committed event", and "It adds new ones as they are made". Cause: cleave.fill_publications adds the table at the
command's end, after its rows were written. Only a client's own CREATE TABLE AS is run in two steps. CONTROL=1 does not flip.
"""
import pathlib
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from feedkit import logical, poll
from rig import CONTROL, connect, verdict

with logical("shared,s1", nodes=1) as c:
    app, store = connect(c.routers()[0]), c.primary("shared")["dsn"]
    app.execute("CREATE TABLE customers (id int PRIMARY KEY); CREATE TABLE orders (id int PRIMARY KEY); INSERT INTO customers VALUES (1)")
    app.execute("CREATE PUBLICATION changes FOR ALL TABLES")
    c("group", "create", "g", "--owner", "g", "--tables", "orders")
    c("move", "g", "--to", "s1")
    if not CONTROL:
        c("flip", "g", "--carry-feeds")
    connect(store).execute("SELECT pg_create_logical_replication_slot('reader', 'pgoutput')")
    app.execute("DO $$ BEGIN CREATE TABLE archive AS TABLE customers; END $$")
    app.execute("INSERT INTO archive VALUES (2)")
    got = poll(store, "reader", "changes")
    verdict(got == [("I", "1"), ("I", "2")], f"the reader got {got}")
