#!/usr/bin/python3
"""While a group only follows, a direct client makes a table LIKE one of its tables, INCLUDING ALL. A backup then restores.

CONTROL=1 sends the statement through a router.
"""
import pathlib
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from ops import restore
from rig import CONTROL, cluster, connect, plain, verdict

with cluster("shared,s1", nodes=1, routers=1) as c, plain() as spare:
    router, direct = connect(c.routers()[0]), connect(c.primary("shared")["dsn"])
    router.execute("CREATE TABLE orders (id int PRIMARY KEY); INSERT INTO orders VALUES (1)")
    c("group", "create", "orders", "--owner", "orders", "--tables", "orders")
    c("move", "orders", "--to", "s1")
    (router if CONTROL else direct).execute("CREATE TABLE archive (LIKE orders INCLUDING ALL)")
    c("backup", c.dir / "backup.sql")
    done = restore(spare, c.dir / "backup.sql")
    verdict(done.returncode == 0, f"the backup exited 0, and its restore {done.returncode}: {done.stderr.strip()[-200:]}")
