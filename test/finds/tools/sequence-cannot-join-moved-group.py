#!/usr/bin/python3
"""A sequence that only a function uses can join a moved group by itself, with --move. In the control a table joins with it."""
import pathlib
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from rig import CONTROL, answer, cluster, connect, verdict

with cluster("shared,s1", nodes=1, routers=1) as c:
    conn = connect(c.routers()[0])
    conn.execute("CREATE TABLE t (k bigint); CREATE TABLE u (k int); CREATE SEQUENCE numbers; SELECT nextval('numbers')")
    c.split("g", "t", "s1")
    done = c("group", "create", "g", "--owner", "g", "--tables", "t,numbers,u" if CONTROL else "t,numbers", "--replace", "--move", check=False)
    got = answer(conn, "INSERT INTO t VALUES (nextval('numbers')) RETURNING k")
    verdict(done.returncode == 0 and got == [(2,)], f"the command exited {done.returncode} ({done.stderr.strip()[-300:]}), and the insert gave {got}")
