#!/usr/bin/python3
"""Code that only resembles what a router refuses goes on working (S1): it logs pg_backend_pid(), reads its own currval under a handler, or
has a word in common with a temporary table. What does look rows up by that id is still refused beside a moved table.

The control leaves the tables in the first store.
"""
from pair import REFUSED, Pair
from rig import CONTROL, answer, cluster, connect, plain

SCHEMA = """CREATE TABLE a_orders (id int PRIMARY KEY, t text); CREATE TABLE a_audit (pid int, who text); CREATE TABLE a_staff (login text, name text);
CREATE TABLE a_notes (source text); CREATE TABLE a_notes_history (data jsonb); CREATE TABLE runs (id serial); CREATE TABLE steps (run int);
CREATE FUNCTION token() RETURNS text LANGUAGE sql AS 'SELECT md5(pg_backend_pid()::text || clock_timestamp()::text)';
CREATE FUNCTION audit() RETURNS trigger LANGUAGE plpgsql AS $$
DECLARE pid int := pg_backend_pid(); who text;
BEGIN
    SELECT name INTO who FROM a_staff WHERE login = current_user;
    SELECT who || application_name INTO who FROM pg_stat_activity a WHERE a.pid = pg_backend_pid();
    INSERT INTO a_audit VALUES (pid, who);
    RETURN NULL;
END $$;
CREATE TRIGGER audit AFTER INSERT ON a_orders FOR EACH ROW EXECUTE FUNCTION audit();
CREATE FUNCTION history() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
    EXECUTE format('INSERT INTO %I (data) VALUES ($1)', TG_TABLE_NAME || '_history') USING to_jsonb(NEW);
    RETURN NULL;
EXCEPTION WHEN OTHERS THEN RETURN NULL;
END $$;
CREATE TRIGGER history AFTER INSERT ON a_notes FOR EACH ROW EXECUTE FUNCTION history();
CREATE PROCEDURE nightly() LANGUAGE plpgsql AS $$ BEGIN
    BEGIN INSERT INTO runs DEFAULT VALUES; INSERT INTO steps VALUES (currval('runs_id_seq')); EXCEPTION WHEN OTHERS THEN RAISE WARNING 'skipped'; END;
    COMMIT;
END $$"""
HARMLESS = [
    ["INSERT INTO a_orders VALUES (1, token())", "INSERT INTO a_orders VALUES (2, pg_backend_pid()) ON CONFLICT (id) DO UPDATE SET t = excluded.t",
     "WITH o AS (INSERT INTO a_orders VALUES (3, pg_backend_pid()) RETURNING id) SELECT id FROM o", "UPDATE a_orders SET t = pg_backend_pid() WHERE id = 1"],
    ["CALL nightly()", "CALL nightly()", "SELECT * FROM steps ORDER BY 1", "SELECT currval('runs_id_seq')"],
    ["CREATE TEMP TABLE scratch (n int)", "INSERT INTO runs DEFAULT VALUES", "ALTER TABLE scratch ADD at timestamptz DEFAULT now()", "SELECT lastval()",
     "ALTER TABLE scratch ADD id serial", "SELECT currval('runs_id_seq')"],
    ["CREATE TEMP TABLE data (n int)", "CREATE TEMP TABLE import (n int)", "INSERT INTO a_notes VALUES ('import'), ('copied from import')", "TABLE a_notes_history"],
]
SEARCHERS = """CREATE FUNCTION me() RETURNS int LANGUAGE sql AS 'SELECT pg_backend_pid()';
CREATE FUNCTION who(id int) RETURNS text LANGUAGE sql STABLE AS 'SELECT who FROM a_audit WHERE pid = id';
CREATE FUNCTION kept() RETURNS text LANGUAGE plpgsql AS 'DECLARE mine int := pg_backend_pid(); BEGIN RETURN (SELECT who FROM a_audit WHERE pid = mine); END';
CREATE FUNCTION taken() RETURNS text LANGUAGE plpgsql AS 'DECLARE mine int; BEGIN SELECT me() INTO mine; RETURN (SELECT who FROM a_audit WHERE pid IN (mine)); END'"""
SEARCHES = ["SELECT FROM a_audit WHERE pid = me()", "SELECT who(pg_backend_pid())", "SELECT kept()", "SELECT taken()",
            "SELECT FROM a_audit JOIN (SELECT pg_backend_pid() AS pid) me USING (pid)"]

with cluster("shared,s1", nodes=1, routers=1) as c, plain() as reference:
    p = Pair(c, reference)
    p.both(SCHEMA)
    if not CONTROL:
        c.split("ga", "a_*", "s1")  # which must not be blocked
    for statements in HARMLESS:
        p.ours, p.theirs = p.connect()
        for sql in statements:
            p.compare(sql, may_refuse=False)
    p.both(SEARCHERS)
    for sql in [] if CONTROL else SEARCHES:
        p.judge(sql, REFUSED, answer(connect(p.dsns[0]), sql))
    p.finish()
