#!/usr/bin/python3
"""A database restored from `cleave backup` has a publication FOR ALL TABLES as a list of the schemas of that day. Tables of any later schema, such as a new tenant's,
are silently left out of the feed. Breaks recovery.md (it restores "one plain database, with nothing of cleave's") and T1.

cleave narrows such a publication in pg_publication. The removal widens it again (cleave.widen_publications), but the backup takes pg_dump's text as it is.
CONTROL=1 makes the schema before the backup.
"""
import subprocess
import pathlib
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from rig import CONTROL, PG_BIN, answer, cluster, connect, plain, verdict

TENANT = "CREATE SCHEMA tenant; CREATE TABLE tenant.orders (id int PRIMARY KEY)"

with cluster("shared", nodes=1, routers=1) as c, plain() as restored:
    connect(c.routers()[0]).execute("CREATE PUBLICATION everything FOR ALL TABLES")
    if CONTROL:
        connect(c.routers()[0]).execute(TENANT)
    c("backup", c.dir / "all.sql")
    subprocess.run([f"{PG_BIN}/psql", "-X", "--dbname", restored, "--file", c.dir / "all.sql"], check=True, capture_output=True)
    if not CONTROL:
        connect(restored).execute(TENANT)
    got = answer(connect(restored), "SELECT tablename FROM pg_publication_tables")
    verdict(got == [("orders",)], f"expected table orders to be published, got {got}")
