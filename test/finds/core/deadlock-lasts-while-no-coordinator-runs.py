#!/usr/bin/python3
"""A deadlock between stores is broken although no coordinator runs.
"""
import pathlib
import sys
import threading

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from common import stop
from rig import answer, cluster, connect, verdict


def deadlock(first: str, second: str) -> list[str]:
    with connect(first) as one, connect(second) as two:
        one.execute("SET statement_timeout = '6s'; BEGIN; UPDATE a SET n = 1")
        two.execute("SET statement_timeout = '6s'; BEGIN; UPDATE b SET n = 2")
        got = []
        rival = threading.Thread(target=lambda: got.append(answer(two, "UPDATE a SET n = 2")))
        rival.start()
        got.append(answer(one, "UPDATE b SET n = 1"))
        rival.join()
        return sorted(got)


with cluster("shared,s1", nodes=1) as c:
    routers = c.routers()
    connect(routers[0]).execute("CREATE TABLE a (n int); CREATE TABLE b (n int); INSERT INTO a VALUES (0); INSERT INTO b VALUES (0)")
    c.split("g", "b", "s1")
    stop(c, "coordinator-1", "coordinator-2")
    got = [deadlock(routers[0], other) for other in routers]
    verdict(got == [["ERROR 40P01", "UPDATE 1"]] * 2, f"expected one 40P01 within a router and one between two, got {got}")
