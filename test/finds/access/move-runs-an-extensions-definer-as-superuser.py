#!/usr/bin/python3
"""A function of an extension has been given to a limited role, and made SECURITY DEFINER. Seeding and backups carry SECURITY DEFINER but not the owner. Beside a moved
table any role then runs it as a superuser, and reads what it may not. Breaks A1 and A8. Caused by 2a04cb69: before, it ran as its caller there.
Cause: AlteredFunctions in internal/store/pgdump/functions.go sets an owner only for the functions of no extension."""
import pathlib
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from rig import CONTROL, cluster, verdict
from roles import PASSWORD, everywhere, outcome

QUERY = "SELECT cents FROM orders, crosstab('SELECT name, name, cents FROM salaries') AS t (name text, cents int)"
with cluster(nodes=1, routers=1) as c:
    router = c.routers()[0]
    everywhere([router], f"""CREATE ROLE ann LOGIN PASSWORD '{PASSWORD}'; CREATE ROLE reports; CREATE EXTENSION tablefunc;
        CREATE TABLE orders (id int PRIMARY KEY); INSERT INTO orders VALUES (1); GRANT SELECT ON orders TO ann, reports;
        CREATE TABLE salaries (name text PRIMARY KEY, cents int); INSERT INTO salaries VALUES ('bob', 900000);
        ALTER FUNCTION crosstab(text) OWNER TO reports; ALTER FUNCTION crosstab(text) SECURITY {'INVOKER' if CONTROL else 'DEFINER'}""")
    c.split("orders", "orders,salaries", "s1")
    got = outcome(router, "ann", QUERY)
    verdict(got == "ERROR 42501", f"neither ann nor reports may read salaries, and she got {got}")
