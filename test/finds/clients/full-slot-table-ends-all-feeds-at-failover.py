#!/usr/bin/python3
"""A store whose every replication slot is in use keeps its feeds over a switchover."""
import subprocess
import time

from feedkit import logical
from rig import CONTROL, PG_BIN, answer, connect, verdict

with logical("shared") as c:
    dsn = c.routers()[0]
    app, made = connect(dsn), 0
    app.execute("CREATE TABLE item (note text)")
    while isinstance(answer(app, f"SELECT pg_create_logical_replication_slot('reader{made}', 'test_decoding')"), list):
        made += 1
    if CONTROL:
        app.execute("SELECT pg_drop_replication_slot('reader1')")
    connect(dsn, options="--cleave.store=shared")  # which has the slots noted
    print(made, "slots; warnings:", c.status()["warnings"])
    c("switchover", "shared")
    time.sleep(15)
    app = connect(dsn)
    app.execute("INSERT INTO item VALUES ('<after>')")
    (end,), = app.execute("SELECT pg_current_wal_flush_lsn()::text")
    read = subprocess.run([f"{PG_BIN}/pg_recvlogical", "-d", dsn, "-S", "reader0", "--start", "-n", "-E", end, "-f", "-"], capture_output=True, timeout=60)
    print(answer(app, "SELECT slot_type, count(*) FROM pg_replication_slots GROUP BY 1"), c.status()["warnings"])
    verdict(b"<after>" in read.stdout, f"after the switchover the reader says: {read.stderr.decode().strip() or 'nothing'}")
