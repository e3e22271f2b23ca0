#!/usr/bin/python3
"""Whatever a read has shown survives a failover.

A router hangs while its client's batch job, a procedure that commits, runs on in the store. Later the primary is cut off, so that the job's commit
waits for the standbys. A coordinator must not end that backend for someone who waits for its row, which would show the commit.
CONTROL=1 leaves the router running.
"""
import pathlib
import sys
import time

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from helpers import Background, Isolation, busy, until
from rig import CONTROL, answer, cluster, connect, verdict

with cluster("shared") as c:
    dsn, other = c.routers()
    job, reader = connect(other), connect(dsn)
    job.execute("""CREATE TABLE t (n int); INSERT INTO t VALUES (0); CREATE PROCEDURE work() LANGUAGE plpgsql AS
        $$ BEGIN LOOP UPDATE t SET n = n + 1; COMMIT; PERFORM pg_sleep(0.005); END LOOP; END $$""")
    with busy(dsn, "SELECT count(*) FROM t"):
        fault = Isolation(c, "shared")
        Background(lambda: job.execute("CALL work()"))
        until(lambda: answer(reader, "TABLE t") > [(0,)], 20, "the job did not begin")
        if not CONTROL:
            c.pause("router-2")
        time.sleep(2)
        reader.execute("BEGIN; TABLE t")
        fault.cut()
        time.sleep(0.03)
        read = Background(lambda: answer(reader, "SELECT n FROM t FOR UPDATE"))
        read.join(0.6)
        fault.lose()
        read.join(30)
    final = answer(connect(dsn), "TABLE t")
    verdict(not isinstance(read.result, list) or final >= read.result, f"a client read {read.result} of a counter that only rises; after the failover it is {final}")
