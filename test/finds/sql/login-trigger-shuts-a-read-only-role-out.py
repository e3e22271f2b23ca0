#!/usr/bin/python3
# Needs the newer PostgreSQL.
"""A login trigger notes logins unless they are read-only. A role with default_transaction_read_only can work through a router."""
import pathlib
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
import psycopg
from rig import CONTROL, answer, cluster, connect, verdict


def work(dsn):
    try:
        return answer(connect(dsn, user="report", password="pw"), "SELECT 1")
    except psycopg.Error as error:
        return str(error).splitlines()[0]


with cluster("shared", nodes=1, routers=1) as c:
    router, direct = c.routers()[0], c.primary("shared")["dsn"]
    connect(router).execute(f"CREATE ROLE report LOGIN PASSWORD 'pw'; CREATE TABLE logins (who name); ALTER ROLE report SET default_transaction_read_only = {not CONTROL}")
    connect(direct).execute("""CREATE FUNCTION note() RETURNS event_trigger LANGUAGE plpgsql SECURITY DEFINER AS $$ BEGIN
        IF current_setting('transaction_read_only') = 'off' THEN INSERT INTO public.logins VALUES (session_user); END IF; END $$;
        CREATE EVENT TRIGGER note ON login EXECUTE FUNCTION note()""")
    expected, got = work(direct), work(router)
    verdict(got == expected, f"expected {expected}, got {got}")
