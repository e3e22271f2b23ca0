#!/usr/bin/python3
"""A direct client's rename of a column waits for a backup, which gives its locks up. pg_dump then mixed the old snapshot with the new
catalog, and the backup did not restore. It must fail instead, and write nothing."""
import os
import signal
from concurrent.futures import ThreadPoolExecutor

from archive_kit import until
from rig import answer, cluster, connect, verdict
from traps import arm, stopped_at

with ThreadPoolExecutor() as beside, cluster(nodes=1, routers=1) as c:
    connect(c.routers()[0]).execute("CREATE TABLE people (id int PRIMARY KEY, mail text); CREATE INDEX ON people (mail); CREATE TABLE orders (id int PRIMARY KEY)")
    c.split("orders", "orders", "s1")
    watcher, migrator = (connect(c.primary("shared")["dsn"]) for _ in range(2))
    arm(c, "cut")
    backup = beside.submit(c, "backup", c.dir / "b.sql", check=False)
    pid = stopped_at(c, "cut")
    renamed = beside.submit(answer, migrator, "ALTER TABLE people RENAME mail TO email")
    until(lambda: watcher.execute("SELECT FROM pg_locks WHERE relation = 'people'::regclass AND NOT granted").rowcount)
    os.kill(pid, signal.SIGCONT)
    said = backup.result().stderr
    verdict("run it again" in said and not (c.dir / "b.sql").exists(), f"beside {renamed.result()} the backup said {said!r}")
