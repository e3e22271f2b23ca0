#!/usr/bin/python3
# Expected to fail.
# Needs the newer PostgreSQL.
"""On PostgreSQL 16 or later, REVOKE of a membership that an ordinary administrator granted before the first move
succeeds, and changes only the first store. The role goes on reading and writing the moved tables. Breaks A5, A1 and M24.

Set CLEAVE_PG_BIN to PostgreSQL 16 or later. The control grants the membership after the move.
"""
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
