#!/usr/bin/python3
"""Two workers each take one job by a cursor over ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED. The jobs have children in another store.
Neither waits for the other, and other jobs can get children. The control runs the query without a cursor."""
import pathlib
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from rig import CONTROL, answer, cluster, connect, plain, verdict

SCHEMA = """CREATE TABLE job (id int PRIMARY KEY, state text); CREATE TABLE child (job int REFERENCES job);
    INSERT INTO job SELECT generate_series(1, 20), 'new'"""
TAKE = "SELECT id FROM job WHERE state = 'new' ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED"


def story(dsn):
    first, second, other = connect(dsn), connect(dsn), connect(dsn)
    seen = []
    for worker in (first, second):
        worker.execute("SET statement_timeout = '5s'; BEGIN")
        if not CONTROL:
            answer(worker, "DECLARE next CURSOR FOR " + TAKE)
        seen.append(answer(worker, TAKE if CONTROL else "FETCH next"))
    other.execute("SET statement_timeout = '5s'")
    return [*seen, answer(other, "INSERT INTO child VALUES (20)")]


with cluster("shared,s1", nodes=1, routers=1) as c, plain() as reference:
    router = c.routers()[0]
    for dsn in (router, reference):
        connect(dsn).execute(SCHEMA)
    c.split("g", "child", "s1")
    expected, got = story(reference), story(router)
    verdict(got == expected, f"expected {expected}, got {got}")
