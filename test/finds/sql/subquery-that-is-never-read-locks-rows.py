#!/usr/bin/python3
"""In a statement that spans stores, a subquery with LIMIT and FOR UPDATE locks no row that the statement would not read (T1).

The control has only statements that read all its rows.
"""
from typing import Any

from pair import pair
from rig import CONTROL, answer, connect

SCHEMA = """CREATE TABLE a_jobs (id int PRIMARY KEY, owner int, done bool); CREATE TABLE owners (id int PRIMARY KEY);
INSERT INTO owners SELECT generate_series(1, 500); INSERT INTO a_jobs SELECT id, id FROM owners; ANALYZE"""
NEXT = "SELECT j.id FROM a_jobs j JOIN owners o ON o.id = j.owner ORDER BY j.id LIMIT 3 FOR UPDATE OF j SKIP LOCKED"
DONE = "UPDATE a_jobs SET done = true"
CASES = [f"{DONE} WHERE id IN ({NEXT})", f"WITH next AS ({NEXT}) {DONE} FROM next WHERE next.id = a_jobs.id"] + ([] if CONTROL else [
    f"{DONE} WHERE false AND id IN ({NEXT})",
    f"{DONE} WHERE id = 9 AND EXISTS ({NEXT})",
    f"{DONE} WHERE id = 9 AND (owner = 9 OR id IN ({NEXT}))",
    f"WITH unused AS ({NEXT}) {DONE} WHERE id = 9",
    f"WITH next AS ({NEXT}) {DONE} WHERE id = (SELECT id FROM next LIMIT 1)",
    f"UPDATE a_jobs SET done = id IN ({NEXT}) WHERE id = 0",
])


def locked(dsn: str, sql: str) -> Any:
    with connect(dsn) as holder, connect(dsn) as rival:
        holder.execute("BEGIN")
        told = answer(holder, sql)
        free = answer(rival, "SELECT id FROM a_jobs FOR UPDATE SKIP LOCKED")
        holder.execute("ROLLBACK")
    return told, [n for n in range(1, 501) if (n,) not in free]


with pair(SCHEMA, s2="") as p:
    for case in CASES:
        p.judge(case, *(locked(dsn, case) for dsn in reversed(p.dsns)))
    p.finish()
