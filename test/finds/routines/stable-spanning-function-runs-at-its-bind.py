#!/usr/bin/python3
"""A client binds a query of a STABLE function that reads two stores, and executes the portal later. PostgreSQL runs the function at the Execute.
A router runs it at the Bind: it goes by the earlier settings, and so gives another tenant's rows, and an error fails a transaction that never
executes the portal. Breaks W2 and T1. CONTROL=1 sets the tenant ahead of the Bind, and binds no call that fails."""
# Expected to fail.
import pathlib
import sys

from pair import pair
from rig import CONTROL

sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1] / "clients"))
from wire import SYNC, Client, bind, execute, parse, query

SCHEMA = """CREATE TABLE a_lines (id int PRIMARY KEY, tenant text); CREATE TABLE b_products (id int PRIMARY KEY, price int);
INSERT INTO a_lines VALUES (1, 'north'), (2, 'south'); INSERT INTO b_products VALUES (1, 10), (2, 20);
CREATE FUNCTION total() RETURNS int LANGUAGE plpgsql STABLE AS $$ DECLARE n int; BEGIN
    SELECT price INTO STRICT n FROM a_lines JOIN b_products USING (id) WHERE tenant = current_setting('app.tenant');
    RETURN n;
END $$"""
BIND = parse("SELECT total()") + bind(portal="p") + SYNC
STEPS = {
    "a later setting": (query(f"BEGIN; SET LOCAL app.tenant = '{'south' if CONTROL else 'north'}'"), BIND, query("SET LOCAL app.tenant = 'south'"), execute("p") + SYNC, query("COMMIT")),
    "no Execute": (query(f"BEGIN; SET LOCAL app.tenant = '{'south' if CONTROL else 'none'}'"), BIND, query("COMMIT")),
}

with pair(SCHEMA, s2="") as p:
    ours, theirs = (Client(dsn, timeout=120) for dsn in p.dsns)
    for name, steps in STEPS.items():
        p.judge(name, *([reply for step in steps for reply in client.ask(step)] for client in (theirs, ours)))
    p.finish()
