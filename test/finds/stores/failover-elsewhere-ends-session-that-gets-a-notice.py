#!/usr/bin/python3
"""A failover fails the transactions that used that store. A session's locks and temporary tables in the first store, which is well, stay.

CONTROL=1 raises no notice.
"""
import time

from helpers import Background, until
from rig import CONTROL, answer, cluster, connect, verdict

with cluster(routers=1) as c:
    dsn = c.routers()[0]
    connect(dsn).execute(f"""CREATE TABLE orders (id serial); CREATE TABLE log (n int);
        CREATE FUNCTION work() RETURNS void LANGUAGE plpgsql AS $$ BEGIN
            INSERT INTO log VALUES (1); PERFORM pg_sleep(4); {"" if CONTROL else "RAISE NOTICE 'half way';"} PERFORM pg_sleep(0.5); END $$""")
    c.split("g", "orders", "s1")
    old, job = c.primary("s1")["name"], connect(dsn)
    for sql in ("SELECT pg_advisory_lock(1)", "CREATE TEMP TABLE scratch AS SELECT 1", "BEGIN", "INSERT INTO orders DEFAULT VALUES"):
        job.execute(sql)
    working = Background(lambda: answer(job, "SELECT work()"))
    time.sleep(0.3)
    c.kill(old)
    until(lambda: not working.is_alive(), 30, "the statement does not end")
    got = [working.result, answer(job, "ROLLBACK"), answer(job, "TABLE scratch"), answer(connect(dsn), "SELECT pg_try_advisory_lock(1)")]
    verdict(got[2:] == [[(1,)], [(False,)]], f"statement, ROLLBACK, temporary table, and a rival's try for the lock: {got}")
