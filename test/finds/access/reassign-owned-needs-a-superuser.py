#!/usr/bin/python3
"""An administrator who is in both roles, and no superuser, retires a role by PostgreSQL's recipe: REASSIGN OWNED, DROP OWNED, DROP ROLE. The first gets
42501 for schema cleave, so under psql, which goes on after an error, the second drops the role's tables with their rows. Breaks A1.
Cause: cleave.provide_readers in internal/store/schema/60_readers.sql gives each owner a function in schema cleave, where the new owner may not create."""
import pathlib
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from rig import CONTROL, cluster, plain, verdict
from roles import PASSWORD, everywhere, outcome

with cluster(nodes=1, routers=1) as c, plain() as one:
    router = c.routers()[0]
    everywhere([one, router], f"""CREATE ROLE leaver; CREATE ROLE heir; CREATE ROLE boss LOGIN CREATEROLE PASSWORD '{PASSWORD}' IN ROLE leaver, heir;
        GRANT CREATE ON SCHEMA public TO heir; CREATE TABLE other (id int PRIMARY KEY);
        CREATE TABLE orders (id int PRIMARY KEY); INSERT INTO orders VALUES (1); ALTER TABLE orders OWNER TO leaver""")
    if not CONTROL:
        c.split("other", "other", "s1")
    recipe = "REASSIGN OWNED BY leaver TO heir", "DROP OWNED BY leaver", "TABLE orders"
    expected, got = ([outcome(dsn, "boss", sql) for sql in recipe] for dsn in (one, router))
    verdict(got == expected, f"expected {expected}, got {got}")
