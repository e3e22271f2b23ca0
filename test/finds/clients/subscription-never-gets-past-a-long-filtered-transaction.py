#!/usr/bin/python3
# Judges time.
"""A store subscribes to another server, whose sender takes about 20 s over one transaction of which nothing is published, as after a bulk load or a repack of another table.
A PostgreSQL with its default settings waits, and then gets the next row. A managed store gives up after 10 s, and the sender starts that transaction again, without end.
Nothing later arrives. No fault is needed. A slow row filter stands in for millions of rows.

Breaks the rule that a store answers as one PostgreSQL would, and docs/feeds.md ("A subscription that fills the group").
"""
import pathlib
import sys
import time

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from feedkit import until
from rig import CONTROL, PORT, cluster, connect, plain, verdict

FILTER = "length(md5(repeat('x', weight))) = 32 AND weight = 0"

with cluster("shared", nodes=1, routers=1) as c, plain() as reference, plain(PORT + 198, "-c wal_level=logical") as supplier:
    source = connect(supplier)
    table = "CREATE TABLE prices (id int, weight int)"
    source.execute(f"{table}; CREATE PUBLICATION prices FOR TABLE prices WHERE ({FILTER}) WITH (publish = insert)")
    began = time.monotonic()
    source.execute("SELECT md5(repeat('x', 1000000 + 0 * i)) FROM generate_series(1, 200) i")
    rows = 1 if CONTROL else int(200 * 22 / (time.monotonic() - began))
    got = {}
    for n, (name, dsn) in enumerate([("theirs", reference), ("ours", c.routers()[0])]):
        conn = connect(dsn)
        conn.execute(table)
        conn.execute(f"CREATE SUBSCRIPTION {name} CONNECTION '{supplier}' PUBLICATION prices WITH (copy_data = false)")
        source.execute(f"INSERT INTO prices SELECT i, 1000000 FROM generate_series(1, {rows}) i")
        source.execute(f"INSERT INTO prices VALUES ({n}, 0)")
        began = time.monotonic()
        got[name] = until(lambda: conn.execute("SELECT id FROM prices").fetchall(), 70), round(time.monotonic() - began)
        conn.execute(f"ALTER SUBSCRIPTION {name} DISABLE")
    assert got["theirs"][0]
    verdict(bool(got["ours"][0]), f"expected the next row, as one PostgreSQL had after {got['theirs'][1]} s, got {got['ours'][0]} after {got['ours'][1]} s")
