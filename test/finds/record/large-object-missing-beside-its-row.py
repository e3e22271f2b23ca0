#!/usr/bin/python3
"""A reader that finds a row also finds the large object that the same transaction stored in the first store. In the control the
table stays there too.
"""
import pathlib
import sys
import threading
import time

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
import psycopg
from rig import CONTROL, cluster, connect, verdict

with cluster("shared,s1") as c:
    dsns = c.routers()
    writer, reader = connect(dsns[0]), connect(dsns[1])
    writer.execute("CREATE TABLE documents (id int PRIMARY KEY, body bigint); CREATE TABLE other (id int)")
    c.split("g", "other" if CONTROL else "documents", "s1")
    end = time.time() + 20

    def write() -> None:
        for key in range(100_000):
            if time.time() > end:
                return
            with writer.transaction():
                body = writer.execute("SELECT lo_from_bytea(0, 'text')").fetchone()[0]
                writer.execute("INSERT INTO documents VALUES (%s, %s)", (key, body))

    writing = threading.Thread(target=write)
    writing.start()
    found, missing = set(), {}
    while writing.is_alive():
        for key, body in reader.execute("SELECT id, body FROM documents ORDER BY id DESC LIMIT 1").fetchall():
            if key not in found:
                found.add(key)
                try:
                    reader.execute("SELECT lo_get(%s::oid)", (body,))
                except psycopg.errors.UndefinedObject as error:
                    missing[key] = str(error)
    verdict(not missing, f"expected a large object for each of the {len(found)} rows that the reader saw; {len(missing)} had none: {list(missing.values())[:2]}")
