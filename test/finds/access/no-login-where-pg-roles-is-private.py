#!/usr/bin/python3
"""The database keeps its list of roles from its tenants: REVOKE SELECT ON pg_roles FROM PUBLIC. No ordinary role can then log in through a router, and status is well.
Where a role's connections are already pooled, its cascades between stores get 42501. So does all its DDL if md5() is revoked. Breaks A1 and O3 ("Applications need no new privilege").
Cause: cleave's own SQL reads pg_roles with the client's rights."""
import pathlib
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from rig import CONTROL, cluster, plain, verdict
from roles import PASSWORD, everywhere, outcome

with cluster(nodes=1, routers=1) as c, plain() as one:
    router = c.routers()[0]
    everywhere([one, router], f"""CREATE ROLE web LOGIN PASSWORD '{PASSWORD}'; CREATE TABLE customers (id int PRIMARY KEY);
        CREATE TABLE orders (id int PRIMARY KEY, customer int REFERENCES customers ON DELETE CASCADE);
        INSERT INTO customers VALUES (1); INSERT INTO orders VALUES (1, 1); GRANT ALL ON customers, orders TO web""")
    if not CONTROL:
        everywhere([one, router], "REVOKE SELECT ON pg_roles FROM PUBLIC")
    c.split("orders", "orders", "s1")
    work = "TABLE orders", "INSERT INTO orders VALUES (2, 2)", "DELETE FROM customers WHERE id = 1"
    expected, got = ([outcome(dsn, "web", sql) for sql in work] for dsn in (one, router))
    verdict(got == expected, f"expected {expected}, got {got}")
