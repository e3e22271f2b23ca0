#!/usr/bin/python3
"""A statement that sets the tenant with set_config, and then joins two stores under row security, gets the rows of the new
tenant or is refused. The control keeps both tables in one store."""
import pathlib
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent))
from roles import PASSWORD, everywhere, login
from rig import CONTROL, answer, cluster, plain, verdict

QUESTION = """
    WITH s AS MATERIALIZED (SELECT set_config('app.tenant', 'b', true) AS tenant)
    SELECT s.tenant, (SELECT string_agg(c.name || ': ' || o.item, ', ') FROM customers c JOIN orders o ON o.customer = c.id WHERE s.tenant IS NOT NULL)
    FROM s"""

with cluster("shared,s1", nodes=1) as c, plain() as reference:
    sides = [c.routers()[0], reference]
    everywhere(sides, f"""
        CREATE ROLE web LOGIN PASSWORD '{PASSWORD}';
        CREATE TABLE customers (id int PRIMARY KEY, tenant text, name text);
        CREATE TABLE orders (id int PRIMARY KEY, tenant text, customer int, item text);
        INSERT INTO customers VALUES (1, 'a', 'customer of a'), (2, 'b', 'customer of b');
        INSERT INTO orders VALUES (1, 'a', 1, 'order of a'), (2, 'b', 2, 'order of b');
        ALTER TABLE customers ENABLE ROW LEVEL SECURITY;
        ALTER TABLE orders ENABLE ROW LEVEL SECURITY;
        CREATE POLICY tenant ON customers USING (tenant = current_setting('app.tenant'));
        CREATE POLICY tenant ON orders USING (tenant = current_setting('app.tenant'));
        GRANT SELECT ON customers, orders TO web""")
    c.split("g", "customers,orders" if CONTROL else "orders", "s1")

    answers = []
    for dsn in sides:
        with login(dsn, "web") as conn:
            conn.execute("SET app.tenant = 'a'")
            conn.execute("BEGIN")
            answers.append(answer(conn, QUESTION))
            conn.execute("ROLLBACK")
    got, expected = answers
    verdict(got in (expected, "ERROR 0A000"), f"expected {expected}, got {got}")
