#!/usr/bin/python3
"""pg_cancel_backend on a direct connection stops a store before it has made a savepoint that was acknowledged.
ROLLBACK TO must then say that the transaction is lost, as after a failover, and so must a COMMIT that takes the error for handled.
A lock holds the store in what it owes ahead of that savepoint: a setting, whose check reads a catalog.
"""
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
    for sql, expected in ("ROLLBACK TO s", "ERROR 40001"), ("COMMIT", "ERROR 40001"), ("TABLE t", []), ("TABLE a_t", []):
        p.judge(sql, expected, answer(p.ours, sql))
    p.finish()
