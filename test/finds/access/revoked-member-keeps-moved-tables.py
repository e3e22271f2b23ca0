#!/usr/bin/python3
# Needs the newer PostgreSQL.
"""A membership that an administrator granted before a move can be revoked in every store afterwards. It needs PostgreSQL 16 or later."""
import pathlib
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent))
from roles import PASSWORD, everywhere, outcome
from rig import CONTROL, cluster, connect, plain, verdict

with cluster("shared,s1", nodes=1) as c, plain() as reference:
    sides = [c.routers()[0], reference]
    with connect(reference) as conn:
        if conn.info.server_version < 160000:
            raise RuntimeError("set CLEAVE_PG_BIN to the programs of PostgreSQL 16 or later")
    everywhere(sides, f"""
        CREATE ROLE keeper LOGIN CREATEROLE PASSWORD '{PASSWORD}';
        CREATE TABLE pay (id int PRIMARY KEY, note text);
        INSERT INTO pay VALUES (1, 'marker')""")
    everywhere(sides, f"CREATE ROLE payroll; CREATE ROLE bob LOGIN PASSWORD '{PASSWORD}'", "keeper")
    everywhere(sides, "GRANT SELECT, UPDATE ON pay TO payroll")
    if not CONTROL:
        everywhere(sides, "GRANT payroll TO bob", "keeper")
    c.split("pay", "pay", "s1")
    if CONTROL:
        everywhere(sides, "GRANT payroll TO bob", "keeper")
    assert [outcome(dsn, "bob", "SELECT note FROM pay") for dsn in sides] == [[("marker",)]] * 2

    everywhere(sides, "REVOKE payroll FROM bob", "keeper")
    questions = ["SELECT pg_has_role('payroll', 'MEMBER')", "SELECT note FROM pay", "UPDATE pay SET note = note"]
    got, expected = ([outcome(dsn, "bob", sql) for sql in questions] for dsn in sides)
    verdict(got == expected, f"after the REVOKE, new sessions of bob: expected {expected}, got {got}")
