#!/usr/bin/python3
# Expected to fail.
"""A group has flipped from PostgreSQL 15 to 17 or later. An interval 'infinity' is stored there and confirmed. The relay passes
it to the old store in binary, with no error, and after `cleave reverse` it is a finite 178956970 years. Breaks P1 and M54.

It takes CLEAVE_NEWER_PG_BIN. Control: a finite interval.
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
