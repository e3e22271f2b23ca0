#!/usr/bin/python3
"""An interval 'infinity' that PostgreSQL 17 or later has stored does not become finite by a reversal to 15. It takes CLEAVE_NEWER_PG_BIN.
The control stores a finite interval.
"""
import pathlib
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from ops import adopted, newer_bin, server
from rig import CONTROL, PORT, answer, connect, verdict

with server(PORT + 190) as first, adopted(newer_bin()) as c:
    with connect(first) as direct:
        direct.execute("CREATE TABLE plans (k int PRIMARY KEY, lasts interval)")
    c.init(first)
    c.run()
    c.split("g", "plans", "s1", finish=False)
    conn = connect(c.router())
    answer(conn, f"INSERT INTO plans VALUES (1, '{'100 years' if CONTROL else 'infinity'}')")
    query = "SELECT lasts::text, isfinite(lasts) FROM plans"
    before = answer(conn, query)
    reversal = c("reverse", "g", check=False, timeout=30)  # a refusal is right too
    after = answer(conn, query)
    verdict(before == after, f"reverse exited {reversal.returncode}; before it {before}, after it {after}")
