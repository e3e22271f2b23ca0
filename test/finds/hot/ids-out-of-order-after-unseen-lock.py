#!/usr/bin/python3
"""Ids that are drawn under a hot row's lock show in order, also if stored code or dynamic SQL takes that lock and leaves the row unchanged."""
from functools import partial

from crowd import compare
from outbox import SCHEMA, page

UPSERT = "INSERT INTO stock VALUES (1, 0) ON CONFLICT (id) DO UPDATE SET qty = 0 WHERE stock.qty < 0"
EVENT = "INSERT INTO events DEFAULT VALUES"
FUNCTIONS = f"""CREATE FUNCTION take() RETURNS void LANGUAGE sql AS '{UPSERT}';
CREATE FUNCTION run(sql text) RETURNS void LANGUAGE plpgsql AS 'BEGIN EXECUTE sql; END'"""

compare(SCHEMA + FUNCTIONS, {name: partial(page, rival=rival) for name, rival in {
    "dynamic SQL": f"DO $$ BEGIN EXECUTE 'SELECT FROM stock WHERE id = 1 FOR UPDATE'; {EVENT}; END $$",
    "a dynamic upsert": f"DO $$ BEGIN EXECUTE '{UPSERT}'; {EVENT}; END $$",
    "a function's upsert": f"BEGIN; SELECT take(); {EVENT}; COMMIT",
    "a text that is passed in": f"BEGIN; SELECT run('SELECT FROM stock WHERE id = 1 FOR SHARE'); {EVENT}; COMMIT",
}.items()})
