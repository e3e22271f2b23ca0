#!/usr/bin/python3
"""Beside a moved table, clients know by the catalog's OIDs the types of an extension in pg_catalog, and those that the open
transaction has made.

CONTROL=1 leaves the table in the first store.
"""
import pathlib
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from psycopg.types import TypeInfo
from psycopg.types.enum import EnumInfo, register_enum
from psycopg.types.hstore import register_hstore
from rig import CONTROL, answer, cluster, connect, verdict

with cluster("shared,s1", nodes=1, routers=1) as c:
    conn = connect(c.routers()[0])
    conn.execute("CREATE EXTENSION hstore WITH SCHEMA pg_catalog; CREATE TABLE t (k int PRIMARY KEY, v hstore); INSERT INTO t VALUES (1, 'a=>b')")
    register_hstore(TypeInfo.fetch(conn, "hstore"), conn)
    if not CONTROL:
        c.split("g", "t", "s1")
    got = [answer(conn, "SELECT v FROM t"), answer(conn, "UPDATE t SET v = %s", [{"a": "c"}])]
    conn.execute("BEGIN; CREATE TYPE mood AS ENUM ('sad', 'ok'); ALTER TABLE t ADD m mood")
    mood = EnumInfo.fetch(conn, "mood")
    register_enum(mood, conn)
    got.append(answer(conn, "UPDATE t SET m = %s", [mood.enum.ok]))
    expected = [[({"a": "b"},)], "UPDATE 1", "UPDATE 1"]
    verdict(got == expected, f"expected {expected}, got {got}")
