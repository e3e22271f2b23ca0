#!/usr/bin/python3
# Judges time.
"""With idle_session_timeout on its role, a session that has just spoken gets a pooled connection that works.

Another session has left that connection idle for longer than the timeout. CONTROL=1 sets no timeout.
"""
import pathlib
import sys
import time

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from rig import CONTROL, cluster, connect, plain, verdict
from wire import Client, query

SCHEMA = f"""
CREATE ROLE worker LOGIN PASSWORD 'secret'; ALTER ROLE worker SET idle_session_timeout = '{0 if CONTROL else 2}s';
CREATE TABLE t (k int); GRANT ALL ON t TO worker;
CREATE PROCEDURE put() LANGUAGE plpgsql AS 'BEGIN INSERT INTO t VALUES (2); COMMIT; END'
"""


def errors(dsn: str, sql: str) -> list[str]:
    active, other = (Client(dsn, user="worker", password="secret") for _ in range(2))
    other.ask(query("BEGIN; INSERT INTO t VALUES (1); COMMIT"))
    other.end()
    for _ in range(6):
        time.sleep(0.5)
        active.ask(query("-- ping"))
    replies = active.ask(query(sql)) + active.ask(query("SELECT 1"))
    active.end()
    return [r for r in replies if r.startswith(("ERROR", "FATAL"))] + active.errors


with cluster("shared,s1", nodes=1, routers=1) as c, plain() as reference:
    dsn, wrong = c.routers()[0], False
    for each in (dsn, reference):
        connect(each).execute(SCHEMA)
    for sql in ("SELECT pg_advisory_lock(1)", "CREATE TEMP TABLE scratch (k int)", "CALL put()"):
        got, expected = errors(dsn, sql), errors(reference, sql)
        print(f"{sql}: expected {expected}, got {got}", flush=True)
        wrong |= got != expected
    verdict(not wrong, "expected no error")
