#!/usr/bin/python3
"""B14, P4, T1: a join across stores returns one consistent version.

One transaction demotes the first job and promotes a distant one, while a worker waits for the first with ORDER BY priority LIMIT 1 FOR UPDATE.
PostgreSQL gives the job that was first before it (1), and a later run the one that is first after it (900). Job 2 never was first.

CONTROL=1 commits before the worker starts.
"""
import time
from concurrent.futures import ThreadPoolExecutor

from pair import pair
from rig import CONTROL, answer, connect, verdict

NEXT = "SELECT j.id FROM a_jobs j JOIN users u ON u.id = j.owner WHERE u.active ORDER BY j.priority LIMIT 1 FOR UPDATE OF j"
with pair("""CREATE TABLE users (id int PRIMARY KEY, active bool); INSERT INTO users SELECT generate_series(1, 1000), true;
        CREATE TABLE a_jobs (id int PRIMARY KEY, owner int, priority int, taken bool); INSERT INTO a_jobs SELECT i, i, i FROM generate_series(1, 1000) i;
        ANALYZE""", s2="") as p, ThreadPoolExecutor(1) as pool:
    wrong = []
    for sql in (NEXT, f"UPDATE a_jobs SET taken = true WHERE id = ({NEXT}) RETURNING id"):
        got = []
        for dsn in p.dsns:
            rival, worker = connect(dsn), connect(dsn)
            rival.execute("UPDATE a_jobs SET priority = id")
            rival.execute("BEGIN; UPDATE a_jobs SET priority = CASE id WHEN 1 THEN 900 ELSE 1 END WHERE id IN (1, 900)" + "; COMMIT" * CONTROL)
            waiting = pool.submit(answer, worker, sql)
            time.sleep(0.5)
            rival.execute("COMMIT")
            got.append(waiting.result())
        print(f"{sql}\n  cleave {got[0]}, PostgreSQL {got[1]}")
        if got[0] not in ([(1,)], [(900,)], "ERROR 40001"):
            wrong.append(got[0])
    verdict(not wrong, f"jobs taken that were first neither before nor after the swap: {wrong}")
