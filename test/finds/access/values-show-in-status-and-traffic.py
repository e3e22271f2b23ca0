#!/usr/bin/python3
"""Constants written N'...', U&'...' or X'...' show neither in status, the metrics and the dashboard, nor in the traffic records.

The control writes the same values as ordinary strings.
"""
import pathlib
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent))
import time
import urllib.request

from roles import everywhere
from rig import CONTROL, PORT, answer, cluster, connect, verdict

MARKERS = ["national-marker", "unicode-marker", "C0FFEE"]
PREFIXES = ["", "", ""] if CONTROL else ["N", "U&", "X"]
VALUES = ", ".join(f"{prefix}'{marker}'::text" for prefix, marker in zip(PREFIXES, MARKERS))


def page(port: int, path: str) -> str:
    return urllib.request.urlopen(f"http://127.0.0.1:{port}{path}", timeout=20).read().decode()


with cluster("shared,s1", nodes=1) as c:
    router = c.routers()[0]
    everywhere([router], "CREATE TABLE a (id int, v text); CREATE TABLE b (id int, v text); CREATE TABLE d (id int, v text)")
    c.split("g", "b", "s1")
    with connect(router) as conn:
        conn.execute(f"SELECT * FROM a JOIN d USING (id) WHERE d.v IN ({VALUES})")
        assert answer(conn, f"WITH x AS (DELETE FROM a) DELETE FROM b WHERE v IN ({VALUES})") == "ERROR 0A000"
    deadline = time.monotonic() + 60
    while "JOIN d" not in (traffic := c("psql", "shared", "--", "-Atc", "TABLE cleave.traffic").stdout):
        assert time.monotonic() < deadline, "the join was never recorded"
        time.sleep(2)
    places = {"status": c("status", "--json").stdout, "metrics": page(PORT + 2, "/metrics"), "dashboard": page(PORT + 4, "/api/state"), "traffic": traffic}
    got = {place: found for place, text in places.items() if (found := [m for m in MARKERS if m in text])}
    verdict(not got, f"expected the values nowhere, got {got}")
