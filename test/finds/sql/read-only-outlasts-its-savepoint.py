#!/usr/bin/python3
"""READ ONLY that is set under a savepoint ends with it, in every store (T1, S6).

The control rolls back to the savepoint.
"""
from pair import pair
from rig import CONTROL

with pair("CREATE TABLE a_t (id int); CREATE TABLE t (id int)", s2="") as p:
    for sql in ["BEGIN", "SAVEPOINT report", "SET TRANSACTION READ ONLY", "SELECT count(*) FROM t", "ROLLBACK TO report" if CONTROL else "RELEASE report",
                "INSERT INTO a_t VALUES (1)", "COMMIT"]:
        p.compare(sql)
    p.finish()
