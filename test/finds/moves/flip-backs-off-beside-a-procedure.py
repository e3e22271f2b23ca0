#!/usr/bin/python3
"""A flip ends beside a procedure that commits, and an open transaction that has read the group's sequence. CONTROL=1 commits that."""
import sys

sys.dont_write_bytecode = True
from common import judge_wait, until
from rig import CONTROL, answer, cluster, connect

with cluster("shared,s1", nodes=1, routers=1) as c:
    db, job = connect(c.routers()[0]), connect(c.routers()[0])
    db.execute("""CREATE TABLE t (k serial PRIMARY KEY); CREATE TABLE runs (k int);
        CREATE PROCEDURE nightly() LANGUAGE plpgsql AS $$ BEGIN INSERT INTO runs VALUES (1); COMMIT; PERFORM pg_sleep(300); END $$""")
    c("group", "create", "g", "--owner", "g", "--tables", "t")
    c("move", "g", "--to", "s1")
    job.pgconn.send_query(b"CALL nightly()")
    assert until(lambda: answer(db, "TABLE runs"), 60)
    db.execute(f"BEGIN; SELECT last_value FROM t_k_seq; {'COMMIT' * CONTROL}")
    judge_wait(c, 15, "flip", "g")
