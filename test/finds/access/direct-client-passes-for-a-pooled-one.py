#!/usr/bin/python3
# Expected to fail.
# Needs the newer PostgreSQL.
"""A login trigger that spares pooled connections, as the manual says, must still fire for a direct client that gives cleave.pooled."""
import pathlib
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent))
from roles import PASSWORD, everywhere, login
from rig import answer, cluster, connect, verdict

with cluster("shared", nodes=1, routers=1) as c:
    everywhere(c.routers(), f"""CREATE ROLE ann LOGIN PASSWORD '{PASSWORD}'; CREATE TABLE logins (who name);
        CREATE FUNCTION note() RETURNS event_trigger LANGUAGE plpgsql SECURITY DEFINER AS $$
        BEGIN IF current_setting('cleave.pooled', true) = 'on' THEN RETURN; END IF; INSERT INTO public.logins VALUES (session_user); END $$;
        CREATE EVENT TRIGGER note ON login EXECUTE FUNCTION note()""")
    login(c.primary("shared")["dsn"], "ann", options="-c cleave.pooled=on").close()
    got = answer(connect(c.routers()[0]), "SELECT count(*) FROM logins WHERE who = 'ann'")
    verdict(got == [(1,)], f"expected one login, got {got}")
