#!/usr/bin/python3
"""A flip ends beside a procedure that commits, and an open transaction that has read pg_sequences. CONTROL=1 commits that."""
import sys

sys.dont_write_bytecode = True
from common import run, until
from rig import CONTROL, answer, cluster, connect, verdict

with cluster("shared,s1", nodes=1, routers=1) as c:
    db, job = connect(c.routers()[0]), connect(c.routers()[0])
    db.execute("""CREATE TABLE t (k serial PRIMARY KEY); INSERT INTO t DEFAULT VALUES; CREATE TABLE runs (k int);
        CREATE PROCEDURE nightly() LANGUAGE plpgsql AS $$ BEGIN INSERT INTO runs VALUES (1); COMMIT; PERFORM pg_sleep(900); END $$""")
    c("group", "create", "g", "--owner", "g", "--tables", "t")
    c("move", "g", "--to", "s1")
    job.pgconn.send_query(b"CALL nightly()")
    assert until(lambda: answer(db, "TABLE runs"), 60)
    db.execute(f"BEGIN; TABLE pg_sequences; {'COMMIT' * CONTROL}")
    flipped = run(c, "flip", "g", "--force", timeout=400)
    got = [answer(db, sql) for sql in ("INSERT INTO t DEFAULT VALUES RETURNING k", "COMMIT")]
    verdict(flipped and got == [[(2,)], "COMMIT"], f"flipped: {flipped}; the reader then got {got}")
