#!/usr/bin/python3
"""Default privileges gave a role the functions that an extension keeps from others. In a seeded store it lacked them."""
from roles import PASSWORD, everywhere, outcome
from rig import cluster, verdict

with cluster(nodes=1, routers=1) as c:
    everywhere(c.routers(), f"""CREATE ROLE web LOGIN PASSWORD '{PASSWORD}'; CREATE ROLE guest LOGIN PASSWORD '{PASSWORD}';
        ALTER DEFAULT PRIVILEGES GRANT EXECUTE ON FUNCTIONS TO web; CREATE EXTENSION pgstattuple; CREATE TABLE orders (id int PRIMARY KEY); INSERT INTO orders VALUES (1)""")
    c.split("orders", "orders", "s1")
    got = [outcome(c.primary("s1")["dsn"], role, "SELECT pg_relpages('orders')") for role in ("web", "guest")]
    verdict(got == [[(1,)], "ERROR 42501"], f"got {got}")
