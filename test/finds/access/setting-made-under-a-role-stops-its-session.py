#!/usr/bin/python3
"""A session that makes a setting with rights which its login lacks gets 42501 for every later statement, RESET and SELECT 1 included.
`SET ROLE admin; SET session_replication_role = replica` is enough, as a migration or a loader sends it, and so is a SECURITY DEFINER
function that leaves such a setting. Nothing needs to have moved. The control logs in as a superuser.

Promise: settings hold however they were set, and a statement gives one PostgreSQL's answer.
Cause: a pooled connection is given the session's settings as the login, and only then its role (ranks, in store/pool/settings.go).
The SET itself was judged under the role, or the function's owner.
"""
import contextlib
import pathlib
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
import psycopg
from rig import CONTROL, answer, cluster, connect, plain, verdict

SCHEMA = f"""
CREATE TABLE notes (id int);
CREATE ROLE admin SUPERUSER; CREATE ROLE loader; GRANT SET ON PARAMETER session_replication_role TO loader;
CREATE ROLE job LOGIN NOINHERIT {'SUPERUSER' if CONTROL else ''} PASSWORD 'secret' IN ROLE admin, loader;
GRANT ALL ON notes TO PUBLIC;
CREATE FUNCTION load_quietly() RETURNS void LANGUAGE plpgsql SECURITY DEFINER AS $$
BEGIN SET session_replication_role = replica; INSERT INTO notes VALUES (0); SET session_replication_role = origin; END $$"""
CASES = {
    "a superuser's role": ("SET ROLE admin", "SET session_replication_role = replica"),
    "a role that may set it": ("SET ROLE loader", "SET session_replication_role = replica"),
    "a function that sets it back": ("SELECT load_quietly()",),
}
THEN = ("INSERT INTO notes VALUES (1)", "SHOW session_replication_role", "SELECT 1", "RESET ROLE", "SHOW session_replication_role",
        "SET session_replication_role = local", "DISCARD ALL", "SHOW session_replication_role")


def play(dsn: str, statements: tuple[str, ...]) -> list[object]:
    with connect(dsn, user="job", password="secret") as conn:
        return [answer(conn, sql) for sql in statements + THEN]


with cluster("shared", nodes=1, routers=1) as c, plain() as reference:
    router, wrong = c.routers()[0], []
    for dsn in (router, reference):
        connect(dsn).execute(SCHEMA)
    for name, statements in CASES.items():
        expected, got = play(reference, statements), play(router, statements)
        print(f"{name}\n  expected {expected}\n  got      {got}", flush=True)
        if got != expected:
            wrong.append(name)
    for options in ("", "-c role=admin"):  # the login's own rights decide, also on a connection that another session has left so
        with connect(router, user="job", password="secret", options=options) as conn:
            answer(conn, "SET ROLE admin; SET session_replication_role = replica"), answer(conn, "SELECT 1")
        with contextlib.suppress(psycopg.OperationalError):
            connect(router, user="job", password="secret", options=options + " -c session_replication_role=replica").close()
            wrong += [] if CONTROL else [f"a login with '{options}' and the setting"]
    verdict(not wrong, f"these differ from one PostgreSQL: {wrong}" if wrong else "all as on one PostgreSQL")
