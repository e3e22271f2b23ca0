#!/usr/bin/python3
"""DDL that follows RESET ALL in a DO block reaches every store, so a REVOKE there ends access to a moved table.

The control leaves out RESET ALL.
"""
import pathlib
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent))
from roles import PASSWORD, everywhere, outcome
from rig import CONTROL, cluster, plain, verdict

with cluster("shared,s1", nodes=1) as c, plain() as reference:
    sides = [c.routers()[0], reference]
    everywhere(sides, f"""
        CREATE ROLE ann LOGIN PASSWORD '{PASSWORD}';
        CREATE ROLE bob LOGIN PASSWORD '{PASSWORD}';
        GRANT CREATE ON SCHEMA public TO ann""")
    everywhere(sides, "CREATE TABLE pay (id int PRIMARY KEY, note text); INSERT INTO pay VALUES (1, 'marker'); GRANT SELECT ON pay TO bob", "ann")
    c.split("pay", "pay", "s1")

    done = [outcome(dsn, "ann", f"DO $$ BEGIN {'' if CONTROL else 'RESET ALL;'} REVOKE SELECT ON pay FROM bob; END $$") for dsn in sides]
    if done[0] == "ERROR 0A000":
        verdict(True, "the block was refused")
    questions = ["SELECT relacl::text LIKE '%bob%' FROM pg_class WHERE relname = 'pay'", "SELECT note FROM pay"]
    got, expected = ([done[i]] + [outcome(dsn, "bob", sql) for sql in questions] for i, dsn in enumerate(sides))
    verdict(got == expected, f"(the block, bob is in the ACL, bob reads): expected {expected}, got {got}")
