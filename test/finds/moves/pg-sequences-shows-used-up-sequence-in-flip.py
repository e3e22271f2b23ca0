#!/usr/bin/python3
"""In a flip away from the first store, pg_sequences gives a sequence's true value or an error, and never shows it used up.
CONTROL=1 reads the sequence itself.
"""
import pathlib
import sys
import threading
from concurrent.futures import ThreadPoolExecutor

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
import psycopg
from rig import CONTROL, cluster, connect, verdict


def watch() -> list[int]:
    conn, values = connect(c.routers()[0]), []
    while not ended.is_set():
        try:
            values += [n for n, in conn.execute(f"SELECT last_value FROM {'t_id_seq' if CONTROL else 'pg_sequences'}" +
                                               ("" if CONTROL else " WHERE sequencename = 't_id_seq'"))]
        except psycopg.errors.FeatureNotSupported:
            pass
    return values


ended = threading.Event()
with cluster("shared,s1", nodes=1, routers=1) as c, ThreadPoolExecutor(1) as pool:
    connect(c.routers()[0]).execute("CREATE TABLE t (id serial); INSERT INTO t DEFAULT VALUES")
    c("group", "create", "g", "--owner", "g", "--tables", "t")
    c("move", "g", "--to", "s1")
    direct = connect(c.primary("shared")["dsn"])
    direct.execute("BEGIN; SELECT 1")
    watcher = pool.submit(watch)
    try:
        for _ in range(3):
            c("flip", "g", "--force"), c("reverse", "g")
    finally:
        ended.set()
    values = watcher.result()
    verdict(set(values) == {1}, f"last_value is 1, and {len(values)} reads gave {set(values)}")
