#!/usr/bin/python3
"""COPY ... TO (FORMAT binary) of a moved table has the catalog's type OIDs inside its arrays and row values.

CONTROL=1 leaves the table in the first store.
"""
import pathlib
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from psycopg.types.composite import CompositeInfo, register_composite
from psycopg.types.enum import EnumInfo, register_enum
from rig import CONTROL, cluster, connect, verdict

with cluster("shared,s1", nodes=1, routers=1) as c:
    conn = connect(c.routers()[0])
    conn.execute("""CREATE TYPE mood AS ENUM ('sad', 'ok'); CREATE TYPE entry AS (day int, m mood);
        CREATE TABLE diary (k int PRIMARY KEY, moods mood[], last entry); INSERT INTO diary VALUES (1, '{sad,ok}', '(1,ok)')""")
    register_enum(EnumInfo.fetch(conn, "mood"), conn)
    register_composite(CompositeInfo.fetch(conn, "entry"), conn)

    def export(what: str) -> str:
        with conn.cursor().copy(f"COPY {what} TO STDOUT (FORMAT binary)") as copy:
            copy.set_types(["int4", "mood[]", "entry"])
            return repr(list(copy.rows()))

    expected = [export("diary"), export("(SELECT * FROM diary)")]
    if not CONTROL:
        c.split("g", "diary", "s1")
    got = [export("diary"), export("(SELECT * FROM diary)")]
    verdict(got == expected, f"expected {expected}, got {got}")
