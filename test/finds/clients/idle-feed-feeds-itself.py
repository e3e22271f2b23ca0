#!/usr/bin/python3
"""A reader through a router that takes logical messages (pgoutput with messages=true, as Debezium asks; test_decoding) gets an endless flood of
events that no client wrote, from an idle database. Each is a replicated commit that uses up a transaction id and log.

Breaks docs/feeds.md and T1 (one PostgreSQL sends nothing).
Cause: front.feed.answer confirms each chunk with store.Sync, which is a transactional pg_logical_emit_message. That is decoded and sent to the reader, which needs
another Sync, and so on. Only keepalives are spared.
CONTROL=1 reads without messages."""
import subprocess
import time

from feedkit import logical
from rig import CONTROL, PG_BIN, connect, verdict

with logical("shared") as c:
    dsn, output = c.routers()[0], c.dir / "received"
    app = connect(dsn)
    app.execute("CREATE TABLE orders (note text); CREATE PUBLICATION changes FOR TABLE orders")
    tool = [f"{PG_BIN}/pg_recvlogical", "-d", dsn, "-S", "outbox"]
    subprocess.run([*tool, "--create-slot", "-P", "pgoutput"], check=True)
    output.touch()
    options = ["-o", "proto_version=1", "-o", "publication_names=changes", "-o", f"messages={not CONTROL}"]
    USED = "SELECT txid_current(), pg_current_wal_lsn() - '0/0'"
    before = app.execute(USED).fetchone()
    reader = subprocess.Popen([*tool, "--start", "-f", output, *options])
    time.sleep(10)
    reader.kill()
    ids, log = (b - a for a, b in zip(before, app.execute(USED).fetchone()))
    events = output.read_bytes().count(b"cleave")
    verdict(events < 500, f"in 10 idle seconds the reader got {events} transactions, and the store used {ids} ids and {log // 1000} kB of log")
