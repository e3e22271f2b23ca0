#!/usr/bin/python3
"""After a group has left and come back, the runbook's SQL removes cleave, and every row of PostgreSQL's catalogs is as it was before."""
import pathlib
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from kit import adopted, removal, with_password
from rig import PORT, answer, connect, plain, verdict

SCHEMA = """CREATE TABLE members (id serial PRIMARY KEY, since timestamptz DEFAULT now()); INSERT INTO members DEFAULT VALUES;
    CREATE DOMAIN amount AS int CHECK (VALUE > 0); CREATE FUNCTION twice(int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT 2 * $1';
    CREATE TABLE loans (id serial PRIMARY KEY, member int REFERENCES members, sum amount, note text, doubled int GENERATED ALWAYS AS (twice(id)) STORED);
    CREATE INDEX ON loans (twice(member)); INSERT INTO loans (member, sum, note) VALUES (1, 1, 'now'); ALTER TABLE loans ADD CHECK (sum > 1) NOT VALID;
    CREATE VIEW due AS SELECT note::timestamptz, statement_timestamp(), inet_client_addr(), current_query() FROM loans;
    CREATE FUNCTION last_id() RETURNS bigint LANGUAGE plpgsql AS 'BEGIN RETURN lastval(); EXCEPTION WHEN OTHERS THEN RETURN 0; END'"""
# What PostgreSQL itself changes as it vacuums and rebuilds, or leaves set until then.
UNSTEADY = "{relfilenode,relpages,reltuples,relallvisible,relallfrozen,relfrozenxid,relminmxid,relhastriggers,indcheckxmin,datfrozenxid,datminmxid}"


def rows(dsn: str) -> set[str]:
    with connect(dsn) as conn:
        catalogs = conn.execute("SELECT relname FROM pg_class WHERE relnamespace = 11 AND relkind = 'r' AND relname NOT IN ('pg_statistic', 'pg_authid')").fetchall()
        return {f"{name} {row}" for name, in catalogs for row, in conn.execute(f"SELECT (to_jsonb(r) - '{UNSTEADY}'::text[])::text FROM {name} r")
                if name != "pg_namespace" or "_temp_" not in row}  # PostgreSQL keeps a session's schemas for the next


with plain() as database, adopted() as c:
    connect(database).execute(SCHEMA)
    url, before = with_password(database), rows(database)
    c.init(url, "lending")
    assert c.run()
    c("group", "create", "loans", "--owner", "lending", "--tables", "loans")
    for store in ("lending", c.status()["stores"][0]["name"]):
        c("move", "loans", "--to", store)
        c("flip", "loans", "--force")
        c("finish", "loans", "--yes")
        with connect(f"postgres://app:pw@127.0.0.1:{PORT}/app") as db:
            for sql in ("INSERT INTO loans (member, sum, note) VALUES (1, 2, 'now')", "TABLE due", "SELECT last_id()", "SELECT setval('members_id_seq', 5)"):
                answer(db, sql)
    edited = {row.split()[0] for row in before - rows(database)}
    assert "pg_proc" in edited, edited
    c.stop()
    connect(database).execute(removal())
    after = rows(database)
    differences = [f"{sign} {row[:700]}" for sign, some in (("-", before - after), ("+", after - before)) for row in sorted(some)]
    verdict(not differences, "\n".join([f"{len(differences)} rows differ", *differences[:20]]))
