#!/usr/bin/python3
"""A SERIALIZABLE transaction whose first query names no table, such as now(), set_config or txid_current(), sees later commits in a moved table, and overwrites
one where PostgreSQL gives 40001. Its foreign keys find parents that are newer than its snapshot, so it accepts the parent of a commit whose order it does not see.
And at REPEATABLE READ, a NOTIFY takes the snapshot, so the first query misses an acknowledged write.

Promise: T1. No fault is needed.
Cause: keepToOneStore (router/txn/snapshot.go) takes a snapshot only in the store that happens to run the query, and TakesSnapshot counts NOTIFY. CONTROL=1 uses REPEATABLE READ, and no NOTIFY.
"""
from pair import pair
from rig import CONTROL

LEVEL = "REPEATABLE READ" if CONTROL else "SERIALIZABLE"
with pair("CREATE TABLE users (id int PRIMARY KEY); CREATE TABLE a_t (id int PRIMARY KEY, v int, u int REFERENCES users); INSERT INTO a_t VALUES (1, 0)", s2="") as p:
    others = p.connect()
    for level, first, meanwhile, then in (
        (LEVEL, "SELECT now(), txid_current()", "UPDATE a_t SET v = 1", "SELECT v FROM a_t"),
        (LEVEL, "SELECT set_config('app.user', 'u', true)", "UPDATE a_t SET v = 2", "UPDATE a_t SET v = 10"),
        ("REPEATABLE READ", "SHOW timezone" if CONTROL else "NOTIFY started", "UPDATE a_t SET v = 3", "SELECT v FROM a_t"),
        (LEVEL, "SELECT count(*) FROM a_t", "INSERT INTO users VALUES (5); INSERT INTO a_t VALUES (2, 0, 5)", "INSERT INTO a_t VALUES (3, 0, 5) RETURNING (SELECT count(*) FROM a_t WHERE u = 5)"),
    ):
        p.both(f"BEGIN ISOLATION LEVEL {level}")
        p.both(first)
        for other in others:
            other.execute(meanwhile)
        p.compare(then)
        p.both("ROLLBACK")
    p.finish()
