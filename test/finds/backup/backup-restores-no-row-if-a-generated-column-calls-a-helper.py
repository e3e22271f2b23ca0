#!/usr/bin/python3
"""`cleave backup` succeeds with no warning, and its restore stops at CREATE TABLE, before any row of any table, if a generated column (or with OTHER=1 a partition key)
calls an SQL function that names another function, or an extension's, without a schema. Everything is in public.
Breaks R11 and recovery.md ("A function of those with no search_path of its own runs under the database's").

CREATE TABLE plans the expression, which inlines the function under the script's empty path. script.go lends the path (paths.forTables) only after all of beforeRows.
CONTROL=1 names the helper's schema.
"""
import os
import sys

sys.dont_write_bytecode = True
from backup_kit import restore
from rig import CONTROL, answer, cluster, connect, plain, verdict

TABLE = ("CREATE TABLE users (email text) PARTITION BY LIST (email_key(email)); CREATE TABLE all_users PARTITION OF users DEFAULT" if os.environ.get("OTHER")
         else "CREATE TABLE users (email text, key text GENERATED ALWAYS AS (email_key(email)) STORED)")

with cluster("shared", nodes=1, routers=1) as c, plain() as server:
    connect(c.routers()[0]).execute(f"""
        CREATE FUNCTION squeeze(text) RETURNS text LANGUAGE sql IMMUTABLE AS 'SELECT btrim($1)';
        CREATE FUNCTION email_key(text) RETURNS text LANGUAGE sql IMMUTABLE AS 'SELECT lower({"public." * CONTROL}squeeze($1))';
        {TABLE}; INSERT INTO users VALUES (' Ann@x'); CREATE TABLE orders AS SELECT 1 AS id""")
    print(c("backup", c.dir / "all.sql").stderr, end="")
    dsn, done = restore(server, "restored", c.dir / "all.sql")
    got = answer(connect(dsn), "TABLE orders")
    verdict(done.returncode == 0 and got == [(1,)], f"psql exits {done.returncode}, and the unrelated table has {got}: {done.stderr[:200]}")
