#!/usr/bin/python3
# Expected to fail.
"""A job files a slot's changes in a table, with one INSERT ... SELECT from pg_logical_slot_get_changes and a join with a table of tags. While it runs, a cross-store transaction writes the tags for the
first time. The router rolls the statement back and runs it again, but no rollback gives a slot its changes back. The job is told that it has succeeded, and the changes are gone.
There is no fault. Breaks T1 and F1.
Cause: Executor.diagnose and conclude in internal/router/exec/run.go repeat any lone statement after ErrMarksChanged, and no trait says that these functions consume.
CONTROL=1 writes the tags in a transaction of one store."""
import pathlib
import sys
from concurrent.futures import ThreadPoolExecutor

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from feedkit import logical, until
from rig import CONTROL, answer, connect, verdict

SCHEMA = """CREATE TABLE prices (id int PRIMARY KEY); CREATE TABLE tags (id int PRIMARY KEY); INSERT INTO tags VALUES (1); CREATE PUBLICATION prices FOR TABLE prices;
CREATE TABLE archive (tag int, change bytea UNIQUE); CREATE TABLE stock (id int PRIMARY KEY, qty int); INSERT INTO stock VALUES (1, 9)"""
CHANGES = "pg_logical_slot_{}_binary_changes('filer', NULL, NULL, 'proto_version', '1', 'publication_names', 'prices') WHERE get_byte(data, 0) = ascii('I')"
FILE = f"INSERT INTO archive SELECT (SELECT min(id) FROM tags JOIN prices USING (id)), data FROM {CHANGES.format('get')}"

with logical("shared,s1", nodes=1) as c, ThreadPoolExecutor(1) as background:
    router = c.routers()[0]
    app, job, first = connect(router), connect(router), connect(c.primary("shared")["dsn"])
    app.execute(SCHEMA)
    c.split("stock", "stock", "s1")
    app.execute("SELECT pg_create_logical_replication_slot('filer', 'pgoutput')")
    app.execute("INSERT INTO prices SELECT generate_series(1, 100)")
    first.execute(f"BEGIN; INSERT INTO archive SELECT 0, data FROM {CHANGES.format('peek')} LIMIT 1")  # which only holds the job up
    filed = background.submit(answer, job, FILE)
    assert until(lambda: first.execute("SELECT FROM pg_locks WHERE NOT granted AND locktype = 'transactionid'").rowcount)
    for sql in ("BEGIN", "SELECT" if CONTROL else "UPDATE stock SET qty = 8 WHERE id = 1", "INSERT INTO tags VALUES (2)", "COMMIT"):
        app.execute(sql)
    first.execute("ROLLBACK")
    said = filed.result()
    got = app.execute(f"SELECT (SELECT count(*) FROM archive) + count(*) FROM {CHANGES.format('peek')}").fetchone()[0]
    verdict(got == 100 or said.startswith("ERROR"), f"expected 100 changes in the archive or the slot, or an error, got {got} after {said}")
