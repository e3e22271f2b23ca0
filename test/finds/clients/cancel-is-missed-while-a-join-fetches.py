#!/usr/bin/python3
"""A function's pg_cancel_backend of a session's pg_backend_pid() stops a statement that spans stores, while that waits in another store.

The control calls it in a statement's own text.
"""
import pathlib
import sys
import time
from concurrent.futures import ThreadPoolExecutor

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from rig import CONTROL, answer, cluster, connect, verdict

CASES = [
    ("SELECT 1", "SELECT * FROM here JOIN slow USING (id)"),
    ("BEGIN", "SELECT * FROM here JOIN slow USING (id)"),
    ("BEGIN", "INSERT INTO here SELECT id FROM slow"),
    ("BEGIN ISOLATION LEVEL REPEATABLE READ", "UPDATE here SET id = slow.id FROM slow"),
    ("SELECT 1", "DELETE FROM here USING locked"),
]

with cluster("shared,s1", nodes=1, routers=1) as c, ThreadPoolExecutor() as pool:
    dsn = c.routers()[0]
    admin = connect(dsn)
    admin.execute("""CREATE TABLE here AS SELECT 1 AS id; CREATE TABLE there AS TABLE here; CREATE TABLE locked AS TABLE here;
        CREATE VIEW slow AS SELECT id FROM there WHERE pg_sleep(20) IS NOT NULL;
        CREATE FUNCTION stop(pid int) RETURNS bool LANGUAGE plpgsql AS $$ BEGIN RETURN pg_cancel_backend(pid); END $$""")
    c.split("g", "there,locked", "s1")
    store, got = connect(c.primary("s1")["dsn"]), {}

    def stands(conn, condition: str) -> bool:
        return bool(conn.execute(f"SELECT FROM pg_stat_activity WHERE {condition} AND query_start < now() - interval '0.5 s'").rowcount)

    for opening, sql in CASES:
        with connect(dsn) as client, connect(dsn) as locker:
            pid = answer(client, "SELECT pg_backend_pid()")[0][0]
            locker.execute("BEGIN; LOCK locked")
            client.execute("SET lock_timeout = '20s'")
            client.execute(opening)
            running = pool.submit(answer, client, sql)
            while not running.done() and not stands(store, "wait_event IN ('PgSleep', 'relation')"):
                time.sleep(0.02)
            admin.execute(f"SELECT {'pg_cancel_backend' if CONTROL else 'stop'}({pid})")
            told = running.result()
            for conn in (locker, client):
                conn.execute("ROLLBACK")
            got[f"{opening}; {sql}"] = [told, answer(client, "SELECT id FROM here JOIN there USING (id)")]
    verdict(all(told == ["ERROR 57014", [(1,)]] for told in got.values()), f"expected each to be cancelled, and its session to go on: {got}")
