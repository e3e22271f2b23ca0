#!/usr/bin/python3
# Expected to fail.
"""A plugin such as test_decoding gives text, and passes on every message in the log, with no option to leave them out. A router puts a receipt of random bytes in each commit.
So a reader that takes the feed as text fails at the first write through a router, before it can look at the prefix, and again at the same place whenever it reconnects.
Nothing has moved, and there is no fault. Breaks F1.
Cause: receipt.Issue in internal/commit/receipt/receipt.go gives pg_logical_emit_message raw bytes. CONTROL=1 writes past the routers."""
import pathlib
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
import psycopg2
import psycopg2.extras
from feedkit import logical, until
from rig import CONTROL, connect, verdict

ROWS = 20


def read(cursor: psycopg2.extras.ReplicationCursor) -> str:
    """Says how the stream has ended."""
    try:
        while message := cursor.read_message():
            if message.payload.startswith("table public.t: INSERT"):
                got.add(message.payload)
    except UnicodeDecodeError as error:
        return str(error)
    return "whole" if len(got) == ROWS else ""


with logical("shared", nodes=1) as c:
    router, got = c.routers()[0], set()
    connect(router).execute("CREATE TABLE t (k int PRIMARY KEY)")
    connect(router).execute("SELECT pg_create_logical_replication_slot('audit', 'test_decoding')")
    app = connect(c.primary("shared")["dsn"] if CONTROL else router)
    for k in range(ROWS):
        app.execute("INSERT INTO t VALUES (%s)", [k])
    reader = psycopg2.connect(router, connection_factory=psycopg2.extras.LogicalReplicationConnection).cursor()
    reader.start_replication("audit", decode=True)
    ending = until(lambda: read(reader))
    verdict(ending == "whole", f"expected {ROWS} inserts, got {len(got)}, and then: {ending}")
