#!/usr/bin/python3
# Expected to fail, by a race.
"""A table whose index runs dynamic SQL flips while an unrelated function keeps being replaced. CONTROL=1 gives the index plain SQL."""
import sys
import threading

sys.dont_write_bytecode = True
from common import judge_wait
from rig import CONTROL, answer, cluster, connect

with cluster(nodes=1, routers=1) as c:
    db, stop = connect(c.routers()[0]), threading.Event()
    db.execute(f"""CREATE FUNCTION fits(k int) RETURNS boolean LANGUAGE plpgsql IMMUTABLE
            AS $$ BEGIN IF k < 0 THEN {"PERFORM" if CONTROL else "EXECUTE"} 'SELECT 1'; END IF; RETURN true; END $$;
        CREATE TABLE t (k int PRIMARY KEY, v text); CREATE INDEX ON t (fits(k)); INSERT INTO t SELECT i, repeat('x', 1000) FROM generate_series(1, 10000) i""")
    c("group", "create", "g", "--owner", "g", "--tables", "t")
    c("move", "g", "--to", "s1")

    def deploy() -> None:
        while not stop.wait(0.05):
            answer(db, "CREATE OR REPLACE FUNCTION unrelated() RETURNS int LANGUAGE sql RETURN 1")

    deployer = threading.Thread(target=deploy)
    deployer.start()
    try:
        judge_wait(c, 8, "flip", "g")
    finally:
        stop.set()
        deployer.join()
