#!/usr/bin/python3
# Expected to fail.
"""pg_cancel_backend on a direct connection stops a store before it has made a savepoint that was acknowledged. ROLLBACK TO must work all the same."""
from concurrent.futures import ThreadPoolExecutor

from pair import pair
from rig import answer, connect

CANCEL = "SELECT pg_cancel_backend(pid) FROM pg_locks WHERE relation = 'pg_ts_config'::regclass AND NOT granted"

with pair("CREATE TABLE a_t (id int); CREATE TABLE t (id int)", s2="") as p:
    direct = connect(p.cluster.primary("s1")["dsn"])
    p.ours.execute("BEGIN; INSERT INTO t VALUES (1); INSERT INTO a_t VALUES (1); TABLE t; SET LOCAL default_text_search_config = lithuanian; SAVEPOINT s")
    [(pid,)] = answer(direct, "SELECT pid FROM pg_locks WHERE relation = 'a_t'::regclass AND mode = 'RowExclusiveLock'")
    direct.execute("BEGIN; LOCK pg_ts_config")
    cancelled = ThreadPoolExecutor().submit(answer, p.ours, "INSERT INTO a_t VALUES (2)")
    while not cancelled.done() and not direct.execute(f"{CANCEL} AND pid = {pid}").rowcount:
        pass
    p.judge("the statement", "ERROR 57014", cancelled.result())
    direct.execute("ROLLBACK")
    p.judge("ROLLBACK TO", "ROLLBACK", answer(p.ours, "ROLLBACK TO s"))
    p.finish()
