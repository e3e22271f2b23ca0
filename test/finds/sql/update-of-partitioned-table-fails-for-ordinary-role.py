#!/usr/bin/python3
"""A role with grants on a partitioned table, and none on its partitions, goes on after a concurrent update of a row in a write that reads another store."""
import pathlib
import sys
import threading

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from rig import CONTROL, answer, cluster, connect, plain, verdict

SCHEMA = f"""CREATE TABLE stock (id int PRIMARY KEY, n int) PARTITION BY RANGE (id); CREATE TABLE stock_1 PARTITION OF stock DEFAULT;
    CREATE TABLE child (id int PRIMARY KEY, n int); INSERT INTO stock VALUES (1, 0); INSERT INTO child VALUES (1, 1);
    CREATE ROLE clerk; GRANT ALL ON stock, child {', stock_1' if CONTROL else ''} TO clerk"""


def story(dsn):
    first, second = connect(dsn), connect(dsn)
    second.execute("SET ROLE clerk")
    first.execute("BEGIN; UPDATE stock SET n = n + 1")
    threading.Timer(3, first.execute, ["COMMIT"]).start()
    return answer(second, "UPDATE stock SET n = stock.n + child.n FROM child WHERE child.id = stock.id RETURNING stock.n")


with cluster("shared,s1", nodes=1, routers=1) as c, plain() as reference:
    router = c.routers()[0]
    for dsn in (router, reference):
        connect(dsn).execute(SCHEMA)
    c.split("g", "child", "s1")
    expected, got = story(reference), story(router)
    verdict(got == expected, f"expected {expected}, got {got}")
