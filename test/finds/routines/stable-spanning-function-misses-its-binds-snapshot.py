#!/usr/bin/python3
"""A client binds a query of a STABLE function that reads two stores, changes a row, and then fetches from the portal, as with asyncpg's cursors.
PostgreSQL shows the rows as of the Bind. Through a router the portal shows the later change. There is no fault. Breaks W2 and T1.
CONTROL=1 binds the function's query itself."""
import pathlib
import sys

from pair import pair
from rig import CONTROL

sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1] / "clients"))
from wire import SYNC, Client, bind, describe, execute, parse, query

JOIN = "SELECT qty * price FROM a_lines JOIN b_products USING (id)"
SCHEMA = f"""CREATE TABLE a_lines (id int PRIMARY KEY, qty int); CREATE TABLE b_products (id int PRIMARY KEY, price int);
INSERT INTO a_lines VALUES (1, 2); INSERT INTO b_products VALUES (1, 10);
CREATE FUNCTION totals() RETURNS SETOF int LANGUAGE plpgsql STABLE AS $$ BEGIN RETURN QUERY {JOIN}; END $$"""
STEPS = (query("BEGIN"), parse(JOIN if CONTROL else "SELECT * FROM totals()") + bind(portal="p") + SYNC, query("UPDATE b_products SET price = 11"))

with pair(SCHEMA, s2="") as p:
    ours, theirs = (Client(dsn, timeout=120) for dsn in p.dsns)
    for client in (ours, theirs):
        for step in STEPS:
            client.ask(step)
    for step in execute("p", 1) + SYNC, execute("p") + SYNC, query("ROLLBACK"), parse("SELECT * FROM totals()") + bind() + describe() + SYNC:
        p.judge("the portal's rows", theirs.ask(step), ours.ask(step))
    p.finish()
