#!/usr/bin/python3
"""An INSERT that has waited for a migration uses the table as that left it (T1, S23).

In the first store it may get 40001 instead. In the control the migration commits first.
"""
import time
from concurrent.futures import ThreadPoolExecutor

from pair import pair
from rig import CONTROL, answer, connect

CASES = [
    ("ALTER expires SET DEFAULT {} + interval '30 days'", "expires > now() + interval '2 days'"),
    ("ALTER expires DROP DEFAULT", "expires IS NULL"),
    ("DROP expires", "id"),
]


def play(dsn: str, table: str, change: str, result: str) -> list[object]:
    migration, client = connect(dsn), connect(dsn)
    migration.execute(f"BEGIN; ALTER TABLE {table} {change}" + ("; COMMIT" if CONTROL else ""))
    client.execute("BEGIN; INSERT INTO a_runs VALUES (1)")
    with ThreadPoolExecutor(1) as thread:
        inserted = thread.submit(answer, client, f"INSERT INTO {table} (id) VALUES (1)")
        time.sleep(0.7)
        migration.execute("COMMIT")
    return [inserted.result(), answer(client, "COMMIT"), answer(migration, f"SELECT {result} FROM {table}")]


TABLES = [(f"{prefix}_{n}_{len(now)}", change.format(now), result, now)
          for prefix in ("b", "first") for n, (change, result) in enumerate(CASES) for now in ("now()", "CURRENT_TIMESTAMP")]
with pair("CREATE TABLE a_runs (id int);" + "".join(f"CREATE TABLE {t[0]} (id int, expires timestamptz DEFAULT {t[3]} + interval '1 day');" for t in TABLES)) as p:
    for table, change, result, _ in TABLES:
        print(table, change)
        got, expected = (play(dsn, table, change, result) for dsn in p.dsns)
        if not table.startswith("first") or got != ["ERROR 40001", "ROLLBACK", []]:
            p.judge(f"{table} {change}", expected, got)
    p.finish()
