#!/usr/bin/python3
"""RESET takes no snapshot, so SET TRANSACTION may follow it, and the first query sees what has committed since. That holds for RESET ALL,
and for a start-up value that SET would spell otherwise. Promise: T1. CONTROL=1 resets work_mem.
"""
from pair import pair
from rig import CONTROL, answer, connect

PATH = "-c search_path=app,public"

with pair("CREATE TABLE a_t (id int); CREATE TABLE t (id int)", s2="") as p:
    for name, options in ("ALL", ""), ("search_path", PATH), ("ALL", PATH), ("ALL", "-c cleave.standby=on -c app.who=é"):
        reset = f"RESET {'work_mem' if CONTROL else name}"
        for start in f"BEGIN; {reset}; SET TRANSACTION ISOLATION LEVEL REPEATABLE READ", f"BEGIN ISOLATION LEVEL REPEATABLE READ; {reset}":
            ours, theirs = (connect(dsn, options=options) for dsn in p.dsns)
            for sql in "SET search_path = public", start, "SHOW search_path", "SELECT count(*) FROM a_t", "SELECT count(*) FROM t", "COMMIT", "SHOW search_path":
                p.judge(f"{options} {start}: {sql}", answer(theirs, sql), answer(ours, sql))
                p.both("INSERT INTO a_t VALUES (1); INSERT INTO t VALUES (1)")
    p.finish()
