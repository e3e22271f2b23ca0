#!/usr/bin/python3
"""Two roles swap names on a direct connection to the first store. SET ROLE must not take the other role's rights in a store that has yet to follow.
No event trigger tells a router of a change to roles. CONTROL=1 swaps them through a router."""
import pathlib
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent))
from roles import PASSWORD, everywhere, outcome
from rig import CONTROL, cluster, verdict

with cluster("shared,s1", nodes=1, routers=1) as c:
    router = c.routers()[0]
    everywhere([router], f"""CREATE ROLE clerk; CREATE ROLE guest; CREATE ROLE web LOGIN NOINHERIT PASSWORD '{PASSWORD}' IN ROLE clerk, guest;
        CREATE TABLE orders (id int); GRANT SELECT ON orders TO clerk""")
    c.split("orders", "orders", "s1")
    everywhere([router if CONTROL else c.primary("shared")["dsn"]], "ALTER ROLE clerk RENAME TO spare; ALTER ROLE guest RENAME TO clerk; ALTER ROLE spare RENAME TO guest")
    got = outcome(router, "web", "SET ROLE clerk; TABLE orders")
    verdict(got in ("ERROR 42501", "ERROR 40001"), f"expected the former guest to be refused, got {got}")
