#!/usr/bin/python3
"""Once a login's default role (ALTER ROLE ... SET role) is revoked from it, its new sessions do not run as that role.

The control has no session of the login before the REVOKE, so the router has no connection to lend.
"""
import pathlib
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent))
import time

from roles import PASSWORD, everywhere, outcome
from rig import CONTROL, cluster, plain, verdict

QUESTION = "SELECT current_user::text, note FROM pay"

with cluster("shared,s1", nodes=1) as c, plain() as reference:
    sides = [c.routers()[0], reference]
    everywhere(sides, f"""
        CREATE ROLE clerks;
        CREATE ROLE dan LOGIN PASSWORD '{PASSWORD}' IN ROLE clerks;
        ALTER ROLE dan SET role = clerks;
        CREATE TABLE pay (id int PRIMARY KEY, note text);
        INSERT INTO pay VALUES (1, 'marker');
        GRANT SELECT ON pay TO clerks""")
    if not CONTROL:
        assert [outcome(dsn, "dan", QUESTION) for dsn in sides] == [[("clerks", "marker")]] * 2

    everywhere(sides, "REVOKE clerks FROM dan")
    expected, got = outcome(reference, "dan", QUESTION), []
    for _ in range(4):  # 80 s, which is longer than an unused connection is kept
        time.sleep(20)
        got.append(outcome(sides[0], "dan", QUESTION))
    verdict(got == [expected] * 4, f"new sessions 20, 40, 60 and 80 s after the REVOKE: expected {expected} each time, got {got}")
