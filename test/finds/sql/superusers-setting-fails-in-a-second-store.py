#!/usr/bin/python3
"""After a function has changed any setting, a transaction gets 42501 in its second store if it has a setting that its present role could not make.
One way is a SECURITY DEFINER function that turns triggers or logging off by SET LOCAL. Another is a superuser's setting, then SET ROLE, and then
a function that only sets a tenant. The same transactions pass before the split, and `check` lets the move through. The control moves nothing.

Promise: settings last across stores however they were set, and a statement gives one PostgreSQL's answer.
Cause: LearnSettings (router/settings/settings.go) logs every setting that it reads back, changed or not, as a set_config for the other
participants. They run that under the transaction's present role.
"""
from pair import pair
from rig import CONTROL, answer, connect

SCHEMA = """
CREATE TABLE a_orders (id int); CREATE TABLE notes (id int);
CREATE ROLE clerk LOGIN PASSWORD 'secret'; GRANT ALL ON a_orders, notes TO clerk;
CREATE FUNCTION note_quietly() RETURNS void LANGUAGE plpgsql SECURITY DEFINER AS $$
BEGIN SET LOCAL session_replication_role = replica; INSERT INTO notes VALUES (1); SET LOCAL session_replication_role = origin; END $$;
CREATE FUNCTION set_tenant(id text) RETURNS void LANGUAGE plpgsql AS $$ BEGIN PERFORM set_config('app.tenant', id, true); END $$"""
ORDER, CLERK = "INSERT INTO a_orders VALUES (1)", {"user": "clerk", "password": "secret"}
CASES = {
    "a definer, then an order": (CLERK, ("BEGIN", "SELECT note_quietly()", ORDER, "COMMIT")),
    "an order, then a definer": (CLERK, ("BEGIN", ORDER, "SELECT note_quietly()", "COMMIT")),
    "a tenant under SET ROLE": ({}, ("SET log_statement = none", "SET ROLE clerk", "BEGIN", "INSERT INTO notes VALUES (2)", "SELECT set_tenant('7')", ORDER, "COMMIT")),
}


def play(dsn: str, login: dict[str, str], statements: tuple[str, ...]) -> list[object]:
    with connect(dsn, **login) as conn:
        return [answer(conn, sql) for sql in statements]


with pair(SCHEMA, s1="" if CONTROL else "a_*", s2="") as p:
    for name, (login, statements) in CASES.items():
        print(name, flush=True)
        p.judge(name, *(play(dsn, login, statements) for dsn in reversed(p.dsns)))
    p.finish()
