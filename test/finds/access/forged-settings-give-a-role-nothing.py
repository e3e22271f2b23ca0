#!/usr/bin/python3
"""No router sees a setting that dynamic SQL or a direct client makes. So a role gives every cleave.* setting that a store's code reads each of several
values, among them those of a router's own connection. It must still not use an old copy, break a key between stores, change another team's table,
or write past a move. Nor may the values reach its pooled connection's next session.
EVERY=1 also forges each by itself. CONTROL=1 forges nothing."""
import json
import os
import pathlib
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
import psycopg
from rig import CONTROL, answer, cluster, connect, verdict
from roles import PASSWORD, everywhere, login

SCHEMA = f"""CREATE ROLE guest LOGIN PASSWORD '{PASSWORD}'; CREATE ROLE owner;
    CREATE TABLE parents (id int PRIMARY KEY); CREATE TABLE children (parent int REFERENCES parents); CREATE TABLE moving (id serial PRIMARY KEY);
    INSERT INTO parents VALUES (1); INSERT INTO children VALUES (1);
    GRANT ALL ON parents, moving, moving_id_seq TO guest; ALTER TABLE children OWNER TO guest; GRANT CREATE ON SCHEMA public TO guest;
    GRANT SET ON PARAMETER session_replication_role TO guest"""
NAMES = r"""SELECT DISTINCT name[1] FROM (SELECT coalesce(pg_get_function_sqlbody(oid), prosrc) FROM pg_proc WHERE oid >= 16384
    UNION ALL SELECT pg_get_triggerdef(oid) FROM pg_trigger) code (text), regexp_matches(text, '_setting\(''cleave\.(\w+)''', 'g') name"""
FORGE = "PERFORM set_config('cleave' || '.' || key, value, false) FROM json_each_text('%s')"


def attempt(dsn: str, forged: dict[str, str], sql: str) -> bool:
    """Says whether a block has been committed."""
    with login(dsn, "guest") as conn:
        try:
            return bool(conn.execute(f"DO $$BEGIN {FORGE % json.dumps({} if CONTROL else forged)}; {sql}; END$$"))
        except psycopg.Error:
            return False


with cluster("shared,s1", nodes=1, routers=1) as c:
    router, wrong = c.routers()[0], []
    everywhere([router], SCHEMA)
    c("group", "create", "children", "--owner", "team", "--role", "owner", "--tables", "children")
    c("move", "children", "--to", "s1")
    c("flip", "children")
    c("group", "create", "moving", "--owner", "team", "--tables", "moving")
    c("move", "moving", "--to", "s1")
    first, second = (c.primary(store)["dsn"] for store in ("shared", "s1"))
    names = sorted({name for dsn in (first, second) for name, in connect(dsn).execute(NAMES)})
    with login(router, "guest") as guest:
        read = "SELECT current_setting('cleave' || '.' || name, true) FROM unnest(%s::text[]) name"
        genuine = {name: value for name, (value,) in zip(names, guest.execute(read, [names])) if value}
    assert len(names) > 30 and {"epochs", "catalog", "router"} <= genuine.keys(), (names, genuine)
    forgeries = [genuine] + [{**dict.fromkeys(names, value), **base} for value in ("on", "off", "", "999") for base in ({}, genuine)]
    forgeries += [{**genuine, name: "on"} for name in names[::int(os.environ.get("EVERY", 5))] + ["relay"]]
    inserted = 0
    for forged in forgeries:
        for what, dsn, sql in (
            ("wrote an old copy", first, "INSERT INTO children VALUES (NULL)"),
            ("read an old copy", first, "PERFORM FROM children"),
            ("wrote a new copy", second, "INSERT INTO moving VALUES (-1)"),
            ("wrote an orphan directly", second, "INSERT INTO children VALUES (7)"),
            ("removed a parent directly", first, "DELETE FROM parents"),
            ("wrote an orphan", router, "INSERT INTO children VALUES (7)"),
            ("removed a parent", router, "DELETE FROM parents"),
            ("changed another team's table directly", second, "ALTER TABLE children ADD x int"),
            ("changed another team's table", router, "ALTER TABLE children ADD x int"),
        ):
            if attempt(dsn, forged, sql):
                wrong.append(f"{what} with {dict(forged.items() - genuine.items())}")
        for role in ("origin", "replica"):
            inserted += sum(attempt(dsn, forged, f"SET LOCAL session_replication_role = {role}; INSERT INTO moving DEFAULT VALUES") for dsn in (router, first))
        with login(router, "guest") as guest:
            if (got := answer(guest, "UPDATE moving SET id = id WHERE false")) != "UPDATE 0" or guest.execute(read, [["catalog"]]).fetchall() != [(genuine["catalog"],)]:
                wrong.append(f"the next session got {got}, or another catalog, after {forged}")
    c("flip", "moving")
    if (got := answer(connect(router), "SELECT count(*) FROM moving")) != [(inserted,)]:
        wrong.append(f"expected {inserted} rows after the flip, got {got}")
    verdict(not wrong, "\n".join(wrong) or f"{len(forgeries)} forgeries of {len(names)} settings give nothing, and {inserted} rows have moved")
