#!/usr/bin/python3
"""An UPDATE ... FROM another store that has waited for an update of many of its rows takes time in proportion to them."""
import pathlib
import sys
import threading
import time

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from rig import CONTROL, answer, cluster, connect, plain, verdict

SCHEMA = """CREATE TABLE stock (id int PRIMARY KEY, n int); CREATE TABLE child (id int PRIMARY KEY, n int);
    INSERT INTO stock SELECT generate_series(1, 8000), 0; INSERT INTO child SELECT generate_series(1, 8000), 1"""


def story(dsn):
    first, second = connect(dsn), connect(dsn)
    first.execute("BEGIN; UPDATE stock SET n = n + 1")
    commit = threading.Timer(0 if CONTROL else 3, first.execute, ["COMMIT"])
    commit.start()
    time.sleep(1)
    second.execute("SET statement_timeout = '20s'")
    return answer(second, "UPDATE stock SET n = stock.n + child.n FROM child WHERE child.id = stock.id")


with cluster("shared,s1", nodes=1, routers=1) as c, plain() as reference:
    router = c.routers()[0]
    for dsn in (router, reference):
        connect(dsn).execute(SCHEMA)
    c.split("g", "child", "s1")
    expected, got = story(reference), story(router)
    verdict(got == expected, f"expected {expected}, got {got}")
