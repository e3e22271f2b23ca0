#!/usr/bin/python3
"""An application truncates a small staging table twice a second. `cleave backup` then waits 10 s for itself, with that table's readers and writers held up behind it, and
fails with "canceling statement due to statement timeout". pg_dump of one PostgreSQL succeeds beside the same job. One VACUUM FULL at that moment does it too.

Promise: R12; recovery.md says that TRUNCATE waits, and lists when a backup fails.
Cause: moment.take locks every table on the backup's own connection. pg_dump locks them again, later, on another, and so queues behind whoever has come to wait for the
first. The window includes comparing the stores' schemas, and grows with the schema. --lock-wait-timeout=10s ends it, and nothing starts over.
CONTROL=1 uses DELETE."""
import threading
import time

from check_kit import SCHEMA
from rig import CONTROL, cluster, connect, verdict

done = threading.Event()


def job(conn):
    while not done.wait(0.5):
        conn.execute(f"{'DELETE FROM' if CONTROL else 'TRUNCATE'} staging; INSERT INTO staging VALUES (1)")


with cluster("shared,s1", nodes=1, routers=1) as c:
    conn = connect(c.routers()[0])
    conn.execute(SCHEMA + "CREATE TABLE staging (n int);" + "".join(f"CREATE TABLE t{n} (id serial PRIMARY KEY, v text);" for n in range(420)))
    c.split("g", "orders", "s1")
    worker = threading.Thread(target=job, args=[conn], daemon=True)
    worker.start()
    codes = []
    for _ in range(3):
        began = time.monotonic()
        backup = c("backup", c.dir / "shop.sql", check=False)
        print(f"after {time.monotonic() - began:.1f} s:", backup.stdout, backup.stderr, flush=True)
        codes.append(backup.returncode)
    done.set()
    worker.join()
    verdict(not any(codes), f"three backups exit with {codes}")
