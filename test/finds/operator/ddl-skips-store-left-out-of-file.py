#!/usr/bin/python3
"""A router whose cluster file lacks a seeded store refuses DDL."""
import pathlib
import sys

import yaml

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from kit import restore
from rig import CONTROL, answer, cluster, connect, plain, verdict

SCHEMA = """
CREATE ROLE clerk LOGIN PASSWORD 'pw';
CREATE TABLE invoices (id int PRIMARY KEY, cents int);
INSERT INTO invoices VALUES (1, 100);
GRANT SELECT ON invoices TO clerk;
CREATE FUNCTION tax(int) RETURNS int LANGUAGE sql AS 'SELECT $1 * 19 / 100'"""
MIGRATION = """
ALTER TABLE invoices ADD CHECK (cents > 0);
REVOKE SELECT ON invoices FROM clerk;
CREATE OR REPLACE FUNCTION tax(int) RETURNS int LANGUAGE sql AS 'SELECT $1 * 21 / 100'"""

with cluster("shared,orders,billing", nodes=1, routers=2) as c, plain() as target:
    current, behind = c.routers()
    ours = connect(current)
    ours.execute(SCHEMA)
    file = c.dir / "cluster.yaml"
    whole = file.read_text()
    earlier = yaml.safe_load(whole)
    if not CONTROL:
        earlier["stores"].pop()
    file.write_text(yaml.safe_dump(earlier))
    c("dev", "stop", "router-2", "--dir", c.dir)
    c.start("router-2")
    file.write_text(whole)
    c("group", "create", "billing", "--owner", "billing", "--tables", "invoices")
    for command in (("move", "billing", "--to", "billing"), ("flip", "billing"), ("finish", "billing", "--yes")):
        if (done := c(*command, check=False)).returncode:
            verdict(not CONTROL, f"{command[0]} was refused: {done.stderr.strip()}")
    if answer(connect(behind), MIGRATION).startswith("ERROR"):
        verdict(not CONTROL, "the migration was refused")
    got = [answer(ours, "INSERT INTO invoices VALUES (2, -5)"), answer(connect(current, user="clerk", password="pw"), "SELECT id FROM invoices WHERE id = 1"),
           answer(ours, "SELECT tax(cents) FROM invoices WHERE id = 1"), answer(ours, "SELECT tax(100)")]
    print("status --check: exit", c("status", "--check", check=False).returncode, "; warnings", c.status()["warnings"])
    c("backup", c.dir.parent / "backup.sql")
    print("restore of the next backup:", restore(target, c.dir.parent / "backup.sql").stderr.strip()[:200] or "no error")
    expected = ["ERROR 23514", "ERROR 42501", [(21,)], [(21,)]]
    verdict(got == expected, f"expected {expected}, got {got}")
