#!/usr/bin/python3
"""A SERIALIZABLE transaction that has read a table, and stays open through its flip and reversal, commits no write skew, whether
or not the table had a group by then. Nor does it commit if it has read another store through a temporary view. CONTROL=1 leaves the
flips and the view out.
"""
import pathlib
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from rig import CONTROL, Cluster, answer, cluster, connect, verdict


def skews(c: Cluster, day: str, grouped_first: bool) -> bool:
    def move() -> None:
        c("group", "create", day, "--owner", "g", "--tables", day)
        c("move", day, "--to", "s1")

    one, two = connect(c.routers()[0]), connect(c.routers()[0])
    one.execute(f"CREATE TABLE {day} (k int PRIMARY KEY, on_call bool); INSERT INTO {day} VALUES (1, true); UPDATE night SET on_call = true")
    if grouped_first:
        move()
    for conn in (one, two):
        conn.execute("SET default_transaction_isolation = serializable")
    one.execute("BEGIN")
    assert answer(one, f"SELECT on_call FROM {day} WHERE k = 1") == [(True,)]
    one.execute("UPDATE night SET on_call = false WHERE k = 1")
    if not grouped_first:
        move()
    if not CONTROL:
        c("flip", day, "--force")
    two.execute(f"UPDATE {day} SET on_call = false WHERE k = 1")
    if not CONTROL:
        c("reverse", day)
    two.execute("BEGIN")
    seen = answer(two, f"SELECT d.on_call, night.on_call FROM {day} d, night")
    ends = [answer(two, "COMMIT"), answer(one, "COMMIT")]
    print(f"the first transaction saw ({day}) true and cleared night; a reader saw ({day}, night) = {seen}; they ended with {ends}")
    return seen == [(False, True)] and ends == ["COMMIT", "COMMIT"]


with cluster("shared,s1", nodes=1, routers=1) as c:
    conn = connect(c.routers()[0])
    conn.execute("CREATE TABLE night (k int PRIMARY KEY, on_call bool); INSERT INTO night VALUES (1, true)")
    skewed = [day for day in ("monday", "tuesday") if skews(c, day, day == "monday")]
    c("flip", "monday", "--force")
    conn.execute("CREATE TEMP VIEW hidden AS " + ("SELECT" if CONTROL else "TABLE night"))
    conn.execute("BEGIN ISOLATION LEVEL SERIALIZABLE; TABLE hidden; UPDATE monday SET on_call = true")
    ended = answer(conn, "COMMIT")
    verdict(not skewed and ended == ("COMMIT" if CONTROL else "ERROR 0A000"), f"skewed: {skewed}; the reader of a temporary view ended with {ended}")
