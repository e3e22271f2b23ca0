#!/usr/bin/python3
"""While a migration that has added a foreign key between stores is open, as for its backfill, restore points are still taken."""
import pathlib
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from archive_kit import repository, start_archive, try_point, until
from rig import CONTROL, cluster, connect, verdict

with repository() as conf, cluster(nodes=1, routers=1) as c:
    router = c.routers()[0]
    connect(router).execute("CREATE TABLE orders (id int PRIMARY KEY); CREATE TABLE invoices (id int PRIMARY KEY, of int)")
    c.split("orders", "orders", "s1")
    start_archive(c, conf)
    until(lambda: try_point(c), 200)
    with connect(router) as migration:
        migration.execute("BEGIN")
        migration.execute("ALTER TABLE invoices ADD " + ("UNIQUE (of)" if CONTROL else "FOREIGN KEY (of) REFERENCES orders"))
        done = c("restore-point", "create", check=False)
    verdict(done.returncode == 0, " ".join((done.stdout + done.stderr).split()))
