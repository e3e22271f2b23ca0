#!/usr/bin/python3
"""A TRUNCATE that came to wait for `cleave backup` held up the backup's own pg_dump, which failed after 10 s.

Here one waits in each store, while the backup is stopped after its cut. Once the first is through, a flip changes the first store's
catalog too. The backup must have the rows and large objects of its moment."""
import os
import signal
import subprocess
from concurrent.futures import ThreadPoolExecutor

from archive_kit import until
from rig import PG_BIN, answer, cluster, connect, plain, verdict
from traps import arm, stopped_at

with ThreadPoolExecutor() as beside, cluster("shared,s1", nodes=1, routers=1) as c, plain() as restored:
    dsn = c.routers()[0]
    connect(dsn).execute("".join(f"CREATE TABLE {t} (id int PRIMARY KEY); INSERT INTO {t} VALUES (1);" for t in ("staging", "moved", "done", "later", "parent"))
                         + "ALTER TABLE done ADD FOREIGN KEY (id) REFERENCES parent; CREATE VIEW seen AS TABLE later")
    connect(dsn).execute("SELECT lo_from_bytea(41, 'first')")
    c.split("moved", "moved", "s1")
    c.split("done", "done", "s1")
    c("group", "create", "later", "--owner", "later", "--tables", "later")
    c("move", "later", "--to", "s1")
    direct = [connect(c.primary(store)["dsn"]) for store in ("shared", "s1")]
    direct[1].execute("SELECT pg_catalog.lo_from_bytea(42, 'second')")

    arm(c, "cut", "unlocked")
    backup = beside.submit(c, "backup", c.dir / "shop.sql", check=False)
    pid = stopped_at(c, "cut")
    truncates = [beside.submit(answer, connect(dsn), f"TRUNCATE {t}") for t in ("staging", "moved")]
    until(lambda: all(answer(d, "SELECT FROM pg_locks WHERE NOT granted AND mode = 'AccessExclusiveLock'") not in ([], "SELECT 0") for d in direct))
    os.kill(pid, signal.SIGCONT)
    until(lambda: backup.done() or not (c.dir / "backup.unlocked").exists())
    if not backup.done():
        stopped_at(c, "unlocked")
        truncates[0].result(60)
        c("flip", "later")
        os.kill(pid, signal.SIGCONT)
    if backup.result().returncode:
        verdict(False, f"the backup failed: {backup.result().stderr}")
    subprocess.run([f"{PG_BIN}/psql", restored, "-qo", "/dev/null", "-f", c.dir / "shop.sql"], check=True)
    got = [t.result() for t in truncates], answer(connect(restored), "SELECT *, lo_get(41), lo_get(42) FROM staging, moved, done, seen")
    verdict(got == (["TRUNCATE TABLE"] * 2, [(1, 1, 1, 1, b"first", b"second")]), f"got {got}")
