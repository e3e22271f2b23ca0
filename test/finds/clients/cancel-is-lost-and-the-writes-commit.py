#!/usr/bin/python3
"""A cancel request stops a long statement or a string of short ones, also while the router analyses it, and nothing is committed.
Each query ends in a sleep of 4 s, so it cannot have finished. CONTROL=1 sends the cancel once that sleep has begun.
"""
import pathlib
import sys
import threading
import time

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from rig import CONTROL, cluster, connect, plain, verdict
from wire import Client, query

TRIES = 4
QUERIES = {
    "one INSERT of 60,000 rows": "INSERT INTO t VALUES " + ",".join(f"({i})" for i in range(60000)) + ", (length(pg_sleep(4)::text))",
    "a string of 3,000 INSERTs": "".join(f"INSERT INTO t VALUES ({i});" for i in range(3000)) + "SELECT pg_sleep(4)",
}


def cancelled(dsn: str, sql: str) -> tuple[list[str], int]:
    client, watcher = Client(dsn, timeout=120), connect(dsn)
    watcher.execute("CREATE TABLE IF NOT EXISTS t (k int); TRUNCATE t")

    def cancel() -> None:
        time.sleep(0.25)
        while CONTROL and not watcher.execute("SELECT FROM pg_stat_activity WHERE wait_event = 'PgSleep'").rowcount:
            time.sleep(0.1)
        client.conn.cancel()

    canceller = threading.Thread(target=cancel)
    canceller.start()
    replies = client.ask(query(sql))
    canceller.join()
    return [r for r in replies if r.startswith("ERROR")], watcher.execute("SELECT count(*) FROM t").fetchall()[0][0]


with cluster("shared,s1", nodes=1, routers=1) as c, plain() as reference:
    dsn, wrong = c.routers()[0], False
    for name, sql in QUERIES.items():
        got, expected = ([cancelled(each, sql) for _ in range(TRIES)] for each in (dsn, reference))
        print(f"{name}: expected {expected}, got {got} (errors, rows kept)", flush=True)
        wrong |= any(errors != ["ERROR 57014"] or rows for errors, rows in got)
    verdict(not wrong, "expected 57014 and no rows")
