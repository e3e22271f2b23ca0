"""What these scripts share: a split cluster with steady transfers between two stores."""
import contextlib
import pathlib
import subprocess
import sys
import time
from collections.abc import Iterator
from typing import Any

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
import psycopg
from rig import PG_BIN, Cluster, answer, cluster, connect

SCHEMA = """CREATE TABLE here (id int PRIMARY KEY, balance int NOT NULL); INSERT INTO here SELECT generate_series(1, 1000), 0;
    CREATE TABLE there (LIKE here INCLUDING ALL); INSERT INTO there TABLE here;"""
TRANSFER = """\\set a random(1, 1000)
BEGIN;
UPDATE here SET balance = balance - 1 WHERE id = :a;
UPDATE there SET balance = balance + 1 WHERE id = :a;
COMMIT;
"""


@contextlib.contextmanager
def bank(schema: str = "", moved: str = "there", nodes: int = 1) -> Iterator[Cluster]:
    with cluster(nodes=nodes) as c:
        connect(c.routers()[0]).execute(SCHEMA + schema)
        c.split("g", moved, "s1")
        yield c


@contextlib.contextmanager
def steady(dsn: str, script: str = TRANSFER, clients: int = 24) -> Iterator[None]:
    with subprocess.Popen([f"{PG_BIN}/pgbench", "-n", "-f", "-", "-c", str(clients), "-T", "600", dsn], stdin=subprocess.PIPE, stdout=subprocess.DEVNULL, text=True) as load:
        try:
            load.stdin.write(script)
            load.stdin.close()
            time.sleep(3)
            yield
            assert load.poll() is None, "the load has ended"
        finally:
            load.terminate()


def timed(conn: psycopg.Connection, sql: str) -> tuple[float, Any]:
    start = time.monotonic()
    got = answer(conn, sql)
    return round(time.monotonic() - start, 2), got
