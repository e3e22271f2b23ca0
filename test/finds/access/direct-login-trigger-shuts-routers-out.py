#!/usr/bin/python3
# Needs the newer PostgreSQL.
"""A direct client makes a login trigger that writes. A new role still works through a router, with the trigger's setting. Each of its logins
is counted once, however many pooled connections it takes, and the function stays as it was written. No direct client can ask to be spared."""
import pathlib
import sys
from concurrent.futures import ThreadPoolExecutor

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent))
from roles import PASSWORD, everywhere, login, outcome
from rig import answer, cluster, connect, verdict

SOURCE = "BEGIN INSERT INTO public.logins VALUES (session_user); SET work_mem = 9999; END -- é"

with cluster("shared", nodes=1, routers=1) as c:
    router, direct = c.routers()[0], c.primary("shared")["dsn"]
    everywhere([router], f"""CREATE ROLE ann LOGIN PASSWORD '{PASSWORD}'; CREATE TABLE logins (who name); GRANT SELECT ON logins TO ann;
        ALTER ROLE ann SET default_transaction_isolation = 'repeatable read'""")
    everywhere([direct], f"""CREATE FUNCTION note() RETURNS event_trigger LANGUAGE plpgsql SECURITY DEFINER AS '{SOURCE}';
        CREATE EVENT TRIGGER note ON login EXECUTE FUNCTION note()""")
    got = [outcome(router, "ann", "SELECT count(*) FROM logins WHERE who = 'ann'")]
    sessions = [login(router, "ann") for _ in range(4)]
    got += ThreadPoolExecutor().map(lambda conn: answer(conn, "BEGIN") and answer(conn, "SELECT current_setting('work_mem') FROM logins LIMIT 1"), sessions)
    [(oid, source)] = answer(connect(direct), "SELECT oid, prosrc FROM pg_proc WHERE proname = 'note'")
    connect(direct, user="ann", password=PASSWORD, options=f"-c cleave.pooled=on -c cleave.pass=guess:{oid}")
    got += [source, outcome(router, "ann", "SELECT count(*) FROM logins WHERE who = 'ann'")]
    expected = [[(1,)], *[[("9999kB",)]] * 4, SOURCE, [(7,)]]
    verdict(got == expected, f"expected {expected}, got {got}")
