#!/usr/bin/python3
"""FOR UPDATE with a LIMIT on a parent table leaves the transaction's weaker locks on other parents as they are.
The control finds its row by key."""
import pathlib
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from rig import CONTROL, answer, cluster, connect, plain, verdict

SCHEMA = """CREATE TABLE job (id int PRIMARY KEY, state text); CREATE TABLE child (job int REFERENCES job);
    INSERT INTO job SELECT generate_series(1, 7), 'new'"""


def story(dsn):
    locker, other = connect(dsn), connect(dsn)
    locker.execute("BEGIN; SELECT FROM job WHERE id = 6 FOR SHARE")
    locker.execute(f"SELECT id FROM job {'WHERE id = 1' if CONTROL else 'ORDER BY id LIMIT 1'} FOR UPDATE")
    other.execute("SET statement_timeout = '5s'")
    return answer(other, "SELECT id FROM job ORDER BY id FOR SHARE SKIP LOCKED"), answer(other, "INSERT INTO child VALUES (6)")


with cluster("shared,s1", nodes=1, routers=1) as c, plain() as reference:
    router = c.routers()[0]
    for dsn in (router, reference):
        connect(dsn).execute(SCHEMA)
    c.split("g", "child", "s1")
    expected, got = story(reference), story(router)
    verdict(got == expected, f"expected {expected}, got {got}")
