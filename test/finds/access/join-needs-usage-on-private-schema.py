#!/usr/bin/python3
"""Views and tables that use a function or an enum of a schema which their readers may not use can be read across stores too.
The control keeps the tables in one store."""
import pathlib
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent))
from roles import PASSWORD, everywhere, outcome
from rig import CONTROL, cluster, plain, verdict

QUESTIONS = ["TABLE masked", "TABLE open_orders", "TABLE locked", "SELECT c.state::text, o.state::text FROM customers c JOIN orders o USING (id)",
             "SELECT * FROM customers c JOIN orders o USING (state) WHERE o.state = 'open'"]

with cluster("shared,s1", nodes=1) as c, plain() as reference:
    sides = [c.routers()[0], reference]
    everywhere(sides, f"""
        CREATE ROLE web LOGIN PASSWORD '{PASSWORD}';
        CREATE SCHEMA private;
        CREATE TYPE private.state AS ENUM ('open', 'closed');
        CREATE FUNCTION private.mask(text) RETURNS text LANGUAGE sql IMMUTABLE RETURN left($1, 1);
        CREATE TABLE customers (id int PRIMARY KEY, name text, state private.state);
        CREATE TABLE orders (id int PRIMARY KEY, state private.state);
        INSERT INTO customers VALUES (1, 'ann', 'open');
        INSERT INTO orders VALUES (1, 'open');
        CREATE VIEW masked AS SELECT id, private.mask(name) FROM customers JOIN orders USING (id);
        CREATE VIEW open_orders AS SELECT id FROM customers JOIN orders o USING (id) WHERE o.state = 'open';
        CREATE FUNCTION private.secret(int) RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN 7; END';
        REVOKE ALL ON FUNCTION private.secret FROM PUBLIC;
        CREATE VIEW locked AS SELECT private.secret(id) FROM customers JOIN orders USING (id);
        GRANT SELECT ON locked, masked, open_orders, customers, orders TO web""")
    c.split("g", "customers,orders" if CONTROL else "orders", "s1")
    got, expected = ([outcome(dsn, "web", sql) for sql in QUESTIONS] for dsn in sides)
    verdict(got == expected, f"expected {expected}, got {got}")
