#!/usr/bin/python3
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
        CREATE EVENT TRIGGER audit ON login EXECUTE FUNCTION note()""")
    used = login(c.routers()[0], "ann").execute("SELECT current_setting('cleave.' || 'pass', true)").fetchall()[0][0]
    for options in "-c cleave.pooled=on", f"-c cleave.pooled=on -c cleave.pass={used}":
        login(c.primary("shared")["dsn"], "ann", options=options).close()
    got = answer(connect(c.routers()[0]), "SELECT count(*) FROM logins WHERE who = 'ann'")
    verdict(got == [(3,)], f"expected one login through a router and two direct ones, got {got}")
