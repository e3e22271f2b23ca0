#!/usr/bin/python3
"""A copy ends although DDL on its table comes more often than one of its indexes takes to build. CONTROL=1 leaves the DDL out.
"""
import pathlib
import subprocess
import sys
import time

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from rig import CLEAVE, CONTROL, cluster, connect, verdict

with cluster("shared,s1", nodes=1, routers=1) as c:
    db = connect(c.routers()[0])
    db.execute("""CREATE FUNCTION slow(k int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS 'BEGIN PERFORM pg_sleep(5); RETURN k; END';
        CREATE TABLE t (k int); CREATE INDEX ON t (slow(k)); INSERT INTO t VALUES (1)""")
    c("group", "create", "g", "--owner", "g", "--tables", "t")
    move = subprocess.Popen([CLEAVE, "move", "g", "--to", "s1"], env=c.env, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    end = time.monotonic() + 40
    while move.poll() is None and time.monotonic() < end:
        if not CONTROL:
            db.execute("ALTER TABLE t ALTER k SET DEFAULT 1")
        time.sleep(1)
    ended = move.poll()
    move.kill()
    verdict(ended == 0, f"expected a table of one row to be copied within 40 s; the command's status is {ended}")
