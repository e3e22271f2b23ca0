#!/usr/bin/python3
"""A job runner executes a statement that it keeps in a row, and that files a slot's changes in a table. While it runs, a cross-store transaction writes its
table of jobs for the first time. The router runs the call again, and answers that it has succeeded, but the changes are gone. There is no fault. Breaks T1 and F1.
Cause: outsideInDynamicSQL in internal/sql/analyze/outside.go counts only functions that are not built in, even in a store that has a slot.
CONTROL=1 writes the jobs in a transaction of one store."""
import pathlib
import sys
from concurrent.futures import ThreadPoolExecutor

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from feedkit import logical, until
from rig import CONTROL, answer, connect, verdict

SCHEMA = """CREATE TABLE prices (id int PRIMARY KEY); CREATE PUBLICATION prices FOR TABLE prices; CREATE TABLE jobs (id int PRIMARY KEY, command text);
CREATE TABLE archive (change bytea UNIQUE); CREATE TABLE stock (id int PRIMARY KEY, qty int); INSERT INTO stock VALUES (1, 9);
CREATE FUNCTION run_job(job int) RETURNS bool LANGUAGE plpgsql AS $$
DECLARE
    sql text := (SELECT command FROM jobs WHERE id = job);
BEGIN EXECUTE sql; RETURN true; END $$"""
CHANGES = "pg_logical_slot_{}_binary_changes('filer', NULL, NULL, 'proto_version', '1', 'publication_names', 'prices') WHERE get_byte(data, 0) = ascii('I')"

with logical("shared,s1", nodes=1) as c, ThreadPoolExecutor(1) as background:
    router = c.routers()[0]
    app, job, first = connect(router), connect(router), connect(c.primary("shared")["dsn"])
    app.execute(SCHEMA)
    c.split("stock", "stock", "s1")
    app.execute("INSERT INTO jobs VALUES (1, %s)", [f"INSERT INTO archive SELECT data FROM {CHANGES.format('get')}"])
    app.execute("SELECT pg_create_logical_replication_slot('filer', 'pgoutput')")
    app.execute("INSERT INTO prices SELECT generate_series(1, 100)")
    first.execute(f"BEGIN; INSERT INTO archive SELECT data FROM {CHANGES.format('peek')} LIMIT 1")  # which only holds the job up
    filed = background.submit(answer, job, "SELECT run_job(1)")
    assert until(lambda: first.execute("SELECT FROM pg_locks WHERE NOT granted AND locktype = 'transactionid'").rowcount)
    for sql in ("BEGIN", "SELECT" if CONTROL else "UPDATE stock SET qty = 8 WHERE id = 1", "INSERT INTO jobs VALUES (2, 'SELECT')", "COMMIT"):
        app.execute(sql)
    first.execute("ROLLBACK")
    said = filed.result()
    got = app.execute(f"SELECT (SELECT count(*) FROM archive) + count(*) FROM {CHANGES.format('peek')}").fetchone()[0]
    verdict(got == 100 or str(said).startswith("ERROR"), f"expected 100 changes in the archive or the slot, or an error, got {got} after {said}")
