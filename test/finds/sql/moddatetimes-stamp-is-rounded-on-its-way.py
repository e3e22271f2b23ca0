#!/usr/bin/python3
"""moddatetime does not round to its column's precision. Neither a join nor a flip may change a committed stamp.

Promises: P1 and T1. CONTROL=1 gives the column no precision.
"""
from pair import REFUSED, pair
from rig import CONTROL, answer

TYPE = "timestamptz" if CONTROL else "timestamptz(0)"
STAMP = "SELECT updated::text FROM t"
with pair(f"""CREATE EXTENSION moddatetime; CREATE TABLE a_other (id int PRIMARY KEY, at {TYPE}); CREATE TABLE c (id int PRIMARY KEY);
CREATE TABLE t (id int PRIMARY KEY, n int, updated {TYPE}); INSERT INTO c VALUES (1); INSERT INTO t VALUES (1); INSERT INTO a_other VALUES (1);
CREATE TRIGGER stamp BEFORE UPDATE ON t FOR EACH ROW EXECUTE FUNCTION moddatetime(updated)""", s2="") as p:
    before = answer(p.ours, "UPDATE t SET n = 1 RETURNING updated::text")
    for locking in "", " FOR UPDATE OF a_other":  # which makes the other store evaluate the join
        p.judge("in a join" + locking, before, answer(p.ours, STAMP + " JOIN a_other USING (id)" + locking))
    p.judge("its precision in a join", *(conn.execute("SELECT updated FROM t JOIN a_other USING (id) FOR UPDATE OF a_other").pgresult.fmod(0) for conn in (p.theirs, p.ours)))
    written = answer(p.ours, "UPDATE a_other SET at = updated FROM t RETURNING at::text")
    p.judge("in a write", before if CONTROL else REFUSED, written)

    p.cluster("group", "create", "g", "--owner", "g", "--tables", "t")
    moved = p.cluster("move", "g", "--to", "s1", check=False)
    p.judge("check blocks the move", not CONTROL, moved.returncode != 0 and "public.t.updated" in moved.stdout + moved.stderr)
    if moved.returncode:
        p.ours.execute("ALTER TABLE t ALTER updated TYPE timestamptz")
        p.cluster("move", "g", "--to", "s1")
    p.cluster("flip", "g")
    p.judge("after the flip", before, answer(p.ours, STAMP))
    before = answer(p.ours, "UPDATE t SET n = 2 RETURNING updated::text")
    p.both("BEGIN")
    p.judge("in a join", before, answer(p.ours, STAMP + " JOIN c USING (id)"))
    p.both("COMMIT")
    p.cluster("reverse", "g")
    p.judge("after the reversal", before, answer(p.ours, STAMP))
    p.finish()
