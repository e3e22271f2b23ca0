#!/usr/bin/python3
# Expected to fail.
"""DDL fails while a store is down that has no group, since its only move was aborted. The control leaves the store up."""
import pathlib
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
import psycopg
from rig import CONTROL, cluster, connect, verdict

with cluster("shared,s1", nodes=1, routers=1) as c:
    db = connect(c.routers()[0])
    db.execute("CREATE TABLE t (k int PRIMARY KEY)")
    c("group", "create", "g", "--owner", "team", "--tables", "t")
    c("move", "g", "--to", "s1")
    c("abort", "g")
    if not CONTROL:
        c.kill("s1-1")
    try:
        got = db.execute("ALTER TABLE t ADD n int").statusmessage
    except psycopg.errors.SerializationFailure as error:
        assert "take it out of the cluster file" in error.diag.message_hint
        got = "ERROR 40001"
    print("the statement got", got)
    verdict(got == "ALTER TABLE", f"expected ALTER TABLE, got {got}")
