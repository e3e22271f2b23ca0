#!/usr/bin/python3
# Expected to fail.
# Needs the newer PostgreSQL.
"""A direct client makes a login trigger that writes. A new role must still be able to work through a router, with one login counted.
It gets 0A000, or a pooled connection is counted too until the router has read the new function."""
import pathlib
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent))
from roles import PASSWORD, everywhere, outcome
from rig import cluster, verdict

with cluster("shared", nodes=1, routers=1) as c:
    router = c.routers()[0]
    everywhere([router], f"CREATE ROLE ann LOGIN PASSWORD '{PASSWORD}'; CREATE TABLE logins (who name); GRANT SELECT ON logins TO ann")
    everywhere([c.primary("shared")["dsn"]], """
        CREATE FUNCTION note() RETURNS event_trigger LANGUAGE plpgsql SECURITY DEFINER AS 'BEGIN INSERT INTO public.logins VALUES (session_user); END';
        CREATE EVENT TRIGGER note ON login EXECUTE FUNCTION note()""")
    got = outcome(router, "ann", "SELECT count(*) FROM logins WHERE who = 'ann'")
    verdict(got == [(1,)], f"expected one login, got {got}")
