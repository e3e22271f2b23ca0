#!/usr/bin/python3
"""REASSIGN OWNED and ALTER INDEX are refused to a table's owner who is not in its group's role, as ALTER TABLE is.

The control sends the same two changes as ALTER TABLE.
"""
import pathlib
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent))
from roles import PASSWORD, everywhere, outcome
from rig import CONTROL, cluster, verdict

CHANGES = ["ALTER INDEX pay_pkey RENAME TO marker", "REASSIGN OWNED BY builder TO heir"]
if CONTROL:
    CHANGES = ["ALTER TABLE pay RENAME CONSTRAINT pay_pkey TO marker", "ALTER TABLE pay OWNER TO heir"]

with cluster("shared,s1", nodes=1) as c:
    router = c.routers()[0]
    everywhere([router], f"""
        CREATE ROLE team;
        CREATE ROLE heir;
        CREATE ROLE builder LOGIN PASSWORD '{PASSWORD}' IN ROLE heir;
        GRANT CREATE ON SCHEMA public TO builder, heir""")
    everywhere([router], "CREATE TABLE pay (id int PRIMARY KEY)", "builder")
    c("group", "create", "pay", "--owner", "payroll", "--role", "team", "--tables", "pay")
    assert outcome(router, "builder", "ALTER TABLE pay ADD note text") == "ERROR 42501"

    got = [outcome(router, "builder", sql) for sql in CHANGES]
    now = outcome(router, "builder", "SELECT relowner::regrole::text, conname::text FROM pg_class c JOIN pg_constraint ON conrelid = c.oid AND contype = 'p' WHERE relname = 'pay'")
    verdict(got == ["ERROR 42501"] * 2, f"expected 42501 twice, got {got}; the owner and the key are now {now}")
