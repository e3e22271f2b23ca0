#!/usr/bin/python3
"""After a FOR ALL TABLES feed has been carried, ordinary migrations take a moved table out of both publications, and its later writes reach no reader.

Breaks docs/feeds.md (every committed event; "It adds new ones as they are made") and F1. The DDL succeeds, and only status warns afterwards.
Cause: the new owner's publication keeps only the schemas that the group had at the flip (feed.publish, cleave.listed_schemas), and does not remember that it
stood for all tables, so fill_publications drops or never adds a table in any other. A second cause, for DETACH PARTITION within one schema: the owner's
fill_publications adds it only at the next DDL (until then it is in cleave.unpublished), probably as it has no group yet at ddl_command_end.
CONTROL=1 leaves the move out."""
import re
import subprocess
import time

from feedkit import logical
from rig import CLEAVE, CONTROL, PG_BIN, connect, verdict

CASES = {  # the table that is written afterwards
    "archive.a_item": ["ALTER TABLE a_item SET SCHEMA archive"],
    "archive.heir": ["CREATE TABLE archive.heir () INHERITS (a_parent)"],
    "a_log1": ["ALTER TABLE a_log DETACH PARTITION a_log1"],
    "a_log2": ["ALTER TABLE a_log DETACH PARTITION a_log2 CONCURRENTLY"],
}


def read(store, slot, publication):
    source = f"{dsn}{'&' if '?' in dsn else '?'}options=--cleave.store%3D{store}"
    (end,), = connect(source).execute("SELECT pg_current_wal_flush_lsn()::text")
    options = ["-o", "proto_version=1", "-o", f"publication_names={publication}"]
    out = subprocess.run([f"{PG_BIN}/pg_recvlogical", "-d", source, "-S", slot, "--start", "-n", "-E", end, "-f", "-", *options], check=True, capture_output=True, timeout=60)
    return [event.decode() for event in re.findall(rb"<([\w.]{5,})>", out.stdout)]


with logical("shared,s1", nodes=1) as c:
    dsn, feeds = c.routers()[0], [("shared", "tool", "changes")]
    app = connect(dsn)
    app.execute("""CREATE SCHEMA archive; CREATE TABLE a_item (note text); CREATE TABLE a_parent (note text); CREATE TABLE a_log (note text) PARTITION BY LIST (note);
        CREATE TABLE a_log1 PARTITION OF a_log FOR VALUES IN ('<a_log1>'); CREATE TABLE a_log2 PARTITION OF a_log FOR VALUES IN ('<a_log2>');
        CREATE PUBLICATION changes FOR ALL TABLES""")
    app.execute("SELECT pg_create_logical_replication_slot('tool', 'pgoutput')")
    if not CONTROL:
        c("group", "create", "g", "--owner", "g", "--tables", "a_*")
        c("move", "g", "--to", "s1")
        flip = subprocess.Popen([CLEAVE, "flip", "g", "--carry-feeds"], env=c.env)
        while flip.poll() is None:
            read(*feeds[0])
        c("finish", "g", "--yes")
        feeds.append(("s1", "tool_g1e1", "changes_g1e1"))
    for table, migration in CASES.items():
        for sql in migration:
            app.execute(sql)
        time.sleep(1)
        app.execute(f"INSERT INTO {table} VALUES ('<{table}>')")
    print("warnings:", c.status()["warnings"])
    got = [event for feed in feeds for event in read(*feed)]
    missed = [CASES[table] for table in CASES if table not in got]
    verdict(not missed, f"the feeds lack the rows written after {missed}")
