#!/usr/bin/python3
"""A direct client adds a check to a domain, or a field to a type that a moved table uses. A backup is then refused, or restores.

CONTROL=1 sends the DDL through a router.
"""
import pathlib
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from ops import restore
from rig import CONTROL, cluster, connect, plain, verdict

with cluster("shared,s1", nodes=1, routers=1) as c, plain() as spare:
    router, direct = connect(c.routers()[0]), connect(c.primary("shared")["dsn"])
    router.execute("""CREATE DOMAIN quantity AS int; CREATE TYPE address AS (street text, city text);
        CREATE TABLE notes (said text); CREATE TABLE orders (id int PRIMARY KEY, n quantity, ship_to address, notes notes[]);
        INSERT INTO orders VALUES (1, 5, ('Elm', 'Ely'), '{(soon)}')""")
    c.split("orders", "orders", "s1")
    failures = []
    for i, (change, write, undo) in enumerate([
        ("ALTER DOMAIN quantity ADD CONSTRAINT positive CHECK (VALUE > 0)", "UPDATE orders SET n = 0", "ALTER DOMAIN quantity DROP CONSTRAINT positive"),
        ("ALTER TYPE address ADD ATTRIBUTE zip text", "SELECT", "ALTER TYPE address DROP ATTRIBUTE zip"),
        ("ALTER TABLE notes ADD by text", "SELECT", "ALTER TABLE notes DROP by"),
    ]):
        router.execute("SELECT" if CONTROL else write)
        (router if CONTROL else direct).execute(change)
        if (backup := c("backup", c.dir / "backup.sql", check=False)).returncode == 0:
            connect(spare).execute(f"CREATE DATABASE restored{i}")
            done = restore(f"{spare.rpartition('/')[0]}/restored{i}", c.dir / "backup.sql")
            failures += [line.partition("ERROR:")[2].strip() for line in done.stderr.splitlines() if "ERROR:" in line]
        else:
            assert not CONTROL and "drifted" in backup.stderr, backup.stderr
        (router if CONTROL else direct).execute(undo)
    verdict(not failures, f"backups that exited 0 and do not restore: {failures}")
