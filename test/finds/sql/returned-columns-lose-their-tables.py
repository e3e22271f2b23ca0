#!/usr/bin/python3
# Expected to fail.
"""A fetched column still names no table in its description if it is in RETURNING, or follows a function's *.

Promise: T1. The fix 083b67e1 covers neither; 04ecc954 has it too.
Cause: compiler.origins takes only a SELECT, and stops at columns of unknown number. CONTROL=1 sends a plain join.
"""
from pair import pair
from rig import CONTROL

SCHEMA = "CREATE TABLE c (id int PRIMARY KEY); CREATE TABLE a_o (id int PRIMARY KEY, n int)"
QUERIES = ["UPDATE a_o SET n = 1 FROM c WHERE c.id = a_o.id RETURNING c.id, n", "SELECT g.*, c.id, n FROM c, a_o, generate_series(1, 2) g"]
with pair(SCHEMA, s2="") as p:
    for sql in ["SELECT c.id, n FROM c, a_o"] if CONTROL else QUERIES:
        got, expected = ([r.ftablecol(i) for i in range(r.nfields)] for r in (conn.pgconn.exec_(sql.encode()) for conn in (p.ours, p.theirs)))
        p.judge(sql, expected, got)
    p.finish()
