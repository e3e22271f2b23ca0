#!/usr/bin/python3
"""A reader connects through a router and makes its slot, which waits for an open transaction. Its driver's timeout sends a cancel request. PostgreSQL ends
the command with 57014. Through a router the request is dropped: the command waits on, and later makes a slot that its client has given up, which keeps the log.

Breaks the rule behind the promises, and docs/sessions.md ("a cancel reaches the session through any router").
"""
import pathlib
import sys
import threading
import time

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from feedkit import logical
from rig import CONTROL, answer, connect, plain, verdict


def cancelled(dsn, reader_dsn):
    writer, reader, result = connect(dsn), connect(reader_dsn, replication="database"), []
    writer.execute("CREATE TABLE t (id int)")
    writer.execute("BEGIN; INSERT INTO t VALUES (1)")
    making = threading.Thread(target=lambda: result.append(answer(reader, "CREATE_REPLICATION_SLOT search LOGICAL pgoutput NOEXPORT_SNAPSHOT")), daemon=True)
    making.start()
    for _ in range(3):
        time.sleep(2)
        reader.cancel()
    making.join(5)
    writer.execute("COMMIT")
    making.join(30)
    return result[0] if isinstance(result[0], str) else "a slot", answer(writer, "SELECT slot_name::text FROM pg_replication_slots WHERE slot_name = 'search'")


with logical("shared", nodes=1) as c, plain(settings="-c wal_level=logical") as reference:
    router = c.routers()[0]
    expected, got = cancelled(reference, reference), cancelled(router, c.primary("shared")["dsn"] if CONTROL else router)
    verdict(got == expected, f"expected {expected}, got {got}")
