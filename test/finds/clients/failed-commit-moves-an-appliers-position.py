#!/usr/bin/python3
# Expected to fail.
"""An applier of changes keeps its place in a replication origin. One of its transactions writes two stores, and fails at COMMIT, so that nothing is applied. The origin has moved
past it all the same. When the applier resumes from there, that transaction is skipped for good. There is no fault. Breaks T4.
Cause: chooseDecider in internal/router/txn/commit.go may prepare the first store although the session has an origin there (keepsState in internal/sql/analyze/memory.go only pins it).
PostgreSQL moves an origin on at PREPARE, and no rollback takes that back. PostgreSQL 18 itself moves one at an abort, so this differs only on older versions.
CONTROL=1 leaves the table where it is."""
import pathlib
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from rig import CONTROL, answer, cluster, connect, plain, verdict

SCHEMA = """CREATE TABLE seats (id int PRIMARY KEY, holder int UNIQUE INITIALLY DEFERRED); INSERT INTO seats VALUES (1, 1), (2, 2);
CREATE TABLE history (seat int PRIMARY KEY); SELECT pg_replication_origin_create('upstream')"""
APPLY = ["SELECT pg_replication_origin_session_setup('upstream')", "BEGIN", "SELECT pg_replication_origin_xact_setup('0/100', now())",
         "UPDATE seats SET holder = 2 WHERE id = 1", "INSERT INTO history VALUES (1)", "COMMIT"]


def position(dsn: str) -> str | None:
    with connect(dsn) as conn:
        assert any(str(reply).startswith("ERROR") for reply in [answer(conn, sql) for sql in APPLY])
        return connect(dsn).execute("SELECT pg_replication_origin_progress('upstream', true)::text").fetchone()[0]


with cluster("shared,s1", nodes=1, routers=1) as c, plain() as reference:
    router = c.routers()[0]
    for dsn in (router, reference):
        connect(dsn).execute(SCHEMA)
    if not CONTROL:
        c.split("seats", "seats", "s1")
    expected, got = position(reference), position(router)
    verdict(got == expected, f"expected the position {expected} after the commit has failed, got {got}")
