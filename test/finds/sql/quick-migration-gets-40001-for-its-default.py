#!/usr/bin/python3
# Expected to fail.
"""A transaction uses a moved table, and then gives the first store its first DEFAULT CURRENT_TIMESTAMP. It gets 40001 once on each router,
since nothing showed that it would need that store's time. CONTROL=1 writes now().
"""
from pair import pair
from rig import CONTROL, answer

TIME = "now()" if CONTROL else "CURRENT_TIMESTAMP"
with pair("CREATE TABLE c (id int PRIMARY KEY); CREATE TABLE a_t (id int PRIMARY KEY, n int); INSERT INTO c VALUES (1); INSERT INTO a_t VALUES (1, 1)", s2="") as p:
    p.both("ALTER TABLE c ADD warm int; TABLE a_t")
    for steps in (
        ["UPDATE a_t SET n = 2", f"ALTER TABLE c ADD at timestamptz DEFAULT {TIME}"],
        ["SELECT n FROM a_t", f"CREATE TEMP TABLE z (id int, at timestamptz DEFAULT {TIME})", "INSERT INTO z VALUES (1)"],
    ):
        for run in 1, 2, 3:
            got, expected = ([answer(conn, sql) for sql in ["BEGIN", *steps, "ROLLBACK"]] for conn in p.connect())
            p.judge(f"{steps[0]}, run {run}", expected, got)
    p.finish()
