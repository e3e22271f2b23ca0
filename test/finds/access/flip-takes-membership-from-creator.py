#!/usr/bin/python3
# Needs the newer PostgreSQL.
"""A role keeps both of its memberships in a role that it created, after a flip. It needs PostgreSQL 16 or later."""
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
    everywhere(sides, f"CREATE ROLE keeper LOGIN CREATEROLE PASSWORD '{PASSWORD}'")
    everywhere(sides, "CREATE ROLE payroll; GRANT payroll TO keeper", None if CONTROL else "keeper")
    everywhere(sides, "CREATE TABLE pay (id int PRIMARY KEY); INSERT INTO pay VALUES (1); GRANT SELECT ON pay TO payroll")
    assert [outcome(dsn, "keeper", "TABLE pay") for dsn in sides] == [[(1,)]] * 2
    c.split("pay", "pay", "s1")
    got, expected = (outcome(dsn, "keeper", "TABLE pay") for dsn in sides)
    verdict(got == expected, f"expected {expected}, got {got}")
