#!/usr/bin/python3
"""A SERIALIZABLE transaction that has read a group, and stays open through its flip and reversal, commits no write skew. CONTROL=1
leaves the flips out.
"""
import pathlib
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from rig import CONTROL, answer, cluster, connect, verdict

with cluster("shared,s1", nodes=1, routers=1) as c:
    one, two = connect(c.routers()[0]), connect(c.routers()[0])
    one.execute("""CREATE TABLE day (k int PRIMARY KEY, on_call bool); CREATE TABLE night (LIKE day INCLUDING ALL);
        INSERT INTO day VALUES (1, true); INSERT INTO night VALUES (1, true)""")
    c("group", "create", "g", "--owner", "g", "--tables", "day")
    c("move", "g", "--to", "s1")
    for conn in (one, two):
        conn.execute("SET default_transaction_isolation = serializable")
    one.execute("BEGIN")
    assert answer(one, "SELECT on_call FROM day WHERE k = 1") == [(True,)]
    one.execute("UPDATE night SET on_call = false WHERE k = 1")
    if not CONTROL:
        c("flip", "g")
    two.execute("UPDATE day SET on_call = false WHERE k = 1")
    if not CONTROL:
        c("reverse", "g")
    two.execute("BEGIN")
    seen = answer(two, "SELECT day.on_call, night.on_call FROM day, night")
    ends = [answer(two, "COMMIT"), answer(one, "COMMIT")]
    verdict(seen != [(False, True)] or ends != ["COMMIT", "COMMIT"],
            f"the first transaction saw (day) true and cleared night; a reader saw (day, night) = {seen}; they ended with {ends}")
