#!/usr/bin/python3
"""A flipped group's store is down for a while, and its clients get errors. When it is back, status does not advise a reversal."""
import pathlib
import sys
import time

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from rig import answer, cluster, connect, verdict

with cluster(nodes=1, routers=1) as c:
    conn = connect(c.routers()[0])
    conn.execute("CREATE TABLE t (n int)")
    c.split("g", "t", "s1", finish=False)
    c.pause("s1-1")
    assert answer(conn, "INSERT INTO t VALUES (1)").startswith("ERROR")
    c.resume()
    while not (status := c.status())["stores"][1]["primary"] or status["groups"][0]["phase"] != "flipped":
        time.sleep(0.1)
    said = status["problems"] + status["warnings"]
    verdict("cleave reverse" not in str(said), f"status says {said}")
