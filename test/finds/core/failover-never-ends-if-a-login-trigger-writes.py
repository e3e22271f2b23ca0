#!/usr/bin/python3
# Expected to fail.
# Needs the newer PostgreSQL.
"""A store whose database has a login trigger that writes, guarded as docs/sessions.md says, has no primary after a failover, for good. Breaks N2 and B3.

The winner logs in to the application's database to raise the sequences (raise in internal/node/postgres/bounds.go), with the login triggers on
(sessionConfig in upstream.go). The trigger's commit waits for a standby, and the others follow only a node whose promotion has returned.
So the login times out after 5 s, the term is given up, and each next winner does the same.

CONTROL=1 leaves the trigger out.
"""
import pathlib
import sys
import time

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
import psycopg
from rig import CONTROL, answer, cluster, connect, verdict

PATIENCE = 45

with cluster("shared", routers=1) as c:
    dsn = c.routers()[0]
    client = connect(dsn)
    client.execute("""CREATE TABLE orders (id int); CREATE TABLE logins (who name, at timestamptz);
        CREATE FUNCTION note_login() RETURNS event_trigger LANGUAGE plpgsql SECURITY DEFINER AS $$
        BEGIN
            IF current_setting('cleave.pooled', true) = 'on' THEN RETURN; END IF;
            INSERT INTO public.logins VALUES (session_user, now());
        END $$""")
    if not CONTROL and answer(client, "CREATE EVENT TRIGGER note_login ON login EXECUTE FUNCTION note_login()") == "ERROR 0A000":
        verdict(True, "the trigger is refused")
    connect(dsn).execute("INSERT INTO orders VALUES (1)")
    c.kill(c.primary("shared")["name"])
    began, got = time.monotonic(), None
    while got != "INSERT 0 1" and time.monotonic() - began < PATIENCE:
        try:
            got = answer(connect(dsn, connect_timeout=15), "INSERT INTO orders VALUES (2)")
        except psycopg.OperationalError as error:
            got = str(error).splitlines()[0][-160:]
            time.sleep(0.2)
    took = time.monotonic() - began
    print(c("status", check=False).stdout)
    verdict(got == "INSERT 0 1", f"expected a write to succeed soon after the primary's loss, got {got!r} after {took:.0f} s")
