#!/usr/bin/python3
# Expected to fail.
"""moddatetime does not round to its column's precision, but the relay and a join's fetch do. So a flip changes a committed stamp.

Promises: P1 and T1. CONTROL=1 gives the column no precision.
"""
from pair import pair
from rig import CONTROL, answer

STAMP = "SELECT updated::text FROM t"
with pair(f"""CREATE EXTENSION moddatetime; CREATE TABLE a_other (id int PRIMARY KEY); CREATE TABLE c (id int PRIMARY KEY);
CREATE TABLE t (id int PRIMARY KEY, n int, updated timestamptz{'' if CONTROL else '(0)'}); INSERT INTO c VALUES (1); INSERT INTO t VALUES (1);
CREATE TRIGGER stamp BEFORE UPDATE ON t FOR EACH ROW EXECUTE FUNCTION moddatetime(updated)""", s2="") as p:
    p.cluster("group", "create", "g", "--owner", "g", "--tables", "t")
    p.cluster("move", "g", "--to", "s1")
    before = answer(p.ours, "UPDATE t SET n = 1 RETURNING updated::text")
    p.cluster("flip", "g")
    p.judge("after the flip", before, answer(p.ours, STAMP))
    before = answer(p.ours, "UPDATE t SET n = 2 RETURNING updated::text")
    p.both("BEGIN")
    p.judge("in a join", before, answer(p.ours, STAMP + " JOIN c USING (id)"))
    p.both("COMMIT")
    p.cluster("reverse", "g")
    p.judge("after the reversal", before, answer(p.ours, STAMP))
    p.finish()
