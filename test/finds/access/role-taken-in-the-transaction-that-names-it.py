#!/usr/bin/python3
"""One routed transaction swaps two roles' names, or drops a role and makes it again, and runs SET ROLE by that name. After its commit the session
has the role that it took, also if it took that before the swap. CONTROL=1 commits ahead of SET ROLE.
"""
import pathlib
import sys

sys.dont_write_bytecode = True
sys.path[:0] = [str(pathlib.Path(__file__).resolve().parents[1] / folder) for folder in ("", "clients")]
from compare import differs
from rig import CONTROL, cluster, connect, plain, verdict

SCHEMA = """CREATE TABLE wages (n int); INSERT INTO wages VALUES (1); CREATE ROLE clerk; CREATE ROLE next_clerk; CREATE ROLE guest; GRANT SELECT ON wages TO clerk"""
CHANGES = {
    "clerk": "ALTER ROLE clerk RENAME TO old_clerk; ALTER ROLE next_clerk RENAME TO clerk",
    "guest": "DROP ROLE guest; CREATE ROLE guest",
}
SWAP_BACK = "ALTER ROLE clerk RENAME TO next_clerk; ALTER ROLE old_clerk RENAME TO clerk"

with cluster("shared,s1", nodes=1, routers=1) as c, plain() as reference:
    router = c.routers()[0]
    for dsn in router, reference:
        connect(dsn).execute(SCHEMA)
    c.split("g", "wages", "s1")
    wrong = []
    for role, change in CHANGES.items():
        last = ["COMMIT", f"SET ROLE {role}"] if CONTROL else [f"SET ROLE {role}", "COMMIT"]
        if differs(change, router, reference, [f"SET ROLE {role}", "RESET ROLE", "BEGIN", change, *last, "SELECT current_user", "TABLE wages"]):
            wrong.append(role)
    if differs("taken first", router, reference, ["BEGIN", "SET ROLE clerk", "SET LOCAL ROLE NONE", SWAP_BACK, "COMMIT", "SELECT current_user", "TABLE wages"]):
        wrong.append("taken first")
    verdict(not wrong, f"the roles whose sessions differ from one PostgreSQL's: {wrong}")
