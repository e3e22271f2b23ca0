#!/usr/bin/python3
"""A cancel comes while the router readies a store to read 'now' as the transaction's time. It must come as 57014, which no client runs again, and a rollback to a savepoint must mend it."""
import time
from concurrent.futures import ThreadPoolExecutor

from pair import pair
from rig import answer, connect

SCHEMA = "CREATE TABLE a_t (at timestamptz); CREATE TABLE t (id int)"
STAMP = "CREATE FUNCTION stamp(word text) RETURNS void LANGUAGE plpgsql AS $$ BEGIN INSERT INTO a_t VALUES (word::timestamptz); END $$"
READYING = "FROM pg_stat_activity WHERE wait_event_type = 'Lock' AND query ~ 'share_time_words'"

with pair(SCHEMA, s2="") as p, ThreadPoolExecutor() as pool:
    p.ours.execute(STAMP)
    direct, watcher = map(connect, [p.cluster.primary("s1")["dsn"]] * 2)

    def cancelled_call():
        direct.execute("BEGIN; LOCK pg_proc IN EXCLUSIVE MODE")
        call = pool.submit(answer, p.ours, "SELECT stamp('now')")
        while not watcher.execute(f"SELECT {READYING}").rowcount:
            assert not call.done(), call.result()
            time.sleep(0.01)
        p.ours.cancel()
        return call

    p.ours.execute("BEGIN; INSERT INTO t VALUES (1)")
    p.judge("the call", "ERROR 57014", cancelled_call().result())
    p.ours.execute("ROLLBACK")
    watcher.execute(f"SELECT pg_terminate_backend(pid, 60000) {READYING}")  # or it might yet do the work
    direct.execute("ROLLBACK")

    p.ours.execute("BEGIN; INSERT INTO t VALUES (2); SAVEPOINT s")
    call = cancelled_call()
    direct.execute("ROLLBACK")
    print(call.result(), flush=True)
    p.judge("the savepoint", ["ROLLBACK", [], "COMMIT", [(2,)]], [answer(p.ours, sql) for sql in ("ROLLBACK TO s", "TABLE a_t", "COMMIT", "TABLE t")])
    p.finish()
