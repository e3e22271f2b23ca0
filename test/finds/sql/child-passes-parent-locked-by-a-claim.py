#!/usr/bin/python3
"""A statement that locks a parent through a joined row, which it also updates or deletes, holds off that parent's children."""
import pathlib
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from rig import CONTROL, answer, cluster, connect, plain, verdict

SCHEMA = """CREATE TABLE customer (id int PRIMARY KEY); CREATE TABLE child (customer int REFERENCES customer);
    CREATE TABLE job (id int PRIMARY KEY, customer int, state text, note text);
    INSERT INTO customer VALUES (1), (2); INSERT INTO job VALUES (1, 1, 'new')"""


def story(dsn):
    worker, other = connect(dsn), connect(dsn)
    worker.execute("BEGIN")
    worker.execute(f"""WITH next AS (SELECT j.id FROM job j JOIN customer c ON c.id = j.customer WHERE j.state = 'new' FOR UPDATE)
        UPDATE job SET {'note' if CONTROL else 'state'} = 'running' FROM next WHERE job.id = next.id""")
    count = "SELECT count(*) FROM child WHERE customer = 1"
    before = answer(worker, count)
    other.execute("SET statement_timeout = '3s'")
    return before, answer(other, "INSERT INTO child VALUES (1)"), answer(worker, count)


with cluster("shared,s1", nodes=1, routers=1) as c, plain() as reference:
    router = c.routers()[0]
    for dsn in (router, reference):
        connect(dsn).execute(SCHEMA)
    c.split("g", "child", "s1")
    expected, got = story(reference), story(router)
    verdict(got == expected, f"expected {expected}, got {got}")
