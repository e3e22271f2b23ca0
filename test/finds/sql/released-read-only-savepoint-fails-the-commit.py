#!/usr/bin/python3
"""READ ONLY that is set under a savepoint ends with its RELEASE. A transaction that has written two stores and then guards a report so gets
25006 at COMMIT, on every try. The control leaves SET TRANSACTION READ ONLY out.

Promise: a statement gives one PostgreSQL's answer.
Cause: a RELEASE is only owed to each store, and readyToCommit (router/txn/commit.go) sends what is owed only if settings have changed.
The mode has left the log, so MayEndReadOnly is false, and the decision is inserted under the savepoint that is still read-only.
"""
from pair import pair
from rig import CONTROL, answer

ORDER = ("BEGIN", "INSERT INTO a_orders VALUES (1)", "INSERT INTO notes VALUES (1)", "SAVEPOINT report",
         "SELECT 1" if CONTROL else "SET TRANSACTION READ ONLY", "SELECT count(*) FROM a_orders", "RELEASE report", "COMMIT", "TABLE a_orders")

with pair("CREATE TABLE a_orders (id int); CREATE TABLE notes (id int)", s2="") as p:
    for attempt in ("first", "second"):
        p.judge(f"the {attempt} try", *([answer(conn, sql) for sql in ORDER] for conn in (p.theirs, p.ours)))
    p.finish()
