#!/usr/bin/python3
"""A migration overtakes a statement, and a cancel comes too late to stop that in its store. The savepoint before it must last.
The function that catches the cancel only widens a window that every such statement has."""
import time
from concurrent.futures import ThreadPoolExecutor

from pair import pair
from rig import answer, connect

SCHEMA = """CREATE TABLE a_t (id int); CREATE TABLE a_other (id int);
CREATE FUNCTION nap() RETURNS int LANGUAGE plpgsql AS $$ BEGIN PERFORM pg_sleep(60); RETURN 0; EXCEPTION WHEN query_canceled THEN RETURN 2; END $$"""

with pair(SCHEMA, s2="") as p, ThreadPoolExecutor() as pool:
    direct, migrator = connect(p.cluster.primary("s1")["dsn"]), connect(p.dsns[0])
    for sql in "INSERT INTO a_t SELECT nap()", "SELECT nap() FROM a_t LIMIT 1":
        p.ours.execute("BEGIN; INSERT INTO a_t VALUES (1); SAVEPOINT s")
        cancelled = pool.submit(answer, p.ours, sql)
        while not cancelled.done() and not direct.execute("SELECT FROM pg_stat_activity WHERE wait_event = 'PgSleep'").rowcount:
            time.sleep(0.01)
        for change in "ADD x int", "DROP x":
            migrator.execute(f"ALTER TABLE a_other {change}")
        assert not cancelled.done(), cancelled.result()
        p.ours.cancel()
        print(sql, cancelled.result(), flush=True)
        p.judge(sql, ["ROLLBACK", "COMMIT"], [answer(p.ours, "ROLLBACK TO s"), answer(p.ours, "COMMIT")])
    p.judge("the rows", [(1,), (1,)], answer(p.ours, "TABLE a_t"))
    p.finish()
