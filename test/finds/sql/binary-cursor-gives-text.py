#!/usr/bin/python3
"""FETCH from a BINARY cursor, in the simple protocol, gives text. A client that decodes the bytes reads the integer 1234 as 825373492.
No move and no fault is needed.

Promise: T1; no document excepts such cursors. 04ecc954 has it too.
Cause: the router sends a simple FETCH by the extended protocol, whose Bind overrides the cursor's format. CONTROL=1 leaves BINARY out.
"""
from pair import pair
from rig import CONTROL

with pair("CREATE TABLE t (id int PRIMARY KEY); CREATE TABLE a_t (id int PRIMARY KEY); INSERT INTO t VALUES (1234); INSERT INTO a_t VALUES (1234)", s2="") as p:
    for source in ("t", "a_t", "t JOIN a_t USING (id)"):
        p.both(f"BEGIN; DECLARE k {'' if CONTROL else 'BINARY'} CURSOR FOR SELECT id FROM {source}")
        got, expected = ((r.fformat(0), r.get_value(0, 0)) for r in (conn.pgconn.exec_(b"FETCH FORWARD 2000 FROM k") for conn in (p.ours, p.theirs)))
        p.judge(source, expected, got)
        p.both("COMMIT")
    p.finish()
