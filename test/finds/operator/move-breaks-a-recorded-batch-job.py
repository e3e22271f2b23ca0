#!/usr/bin/python3
"""A batch job, the usual DO block that writes rows and commits in a loop, has run through the routers. check finds nothing, and from the start of
`move` the job always fails, since its table now has a foreign key between stores.

Promise: T2 and K2; sql.md lists this refusal among those for which `cleave check` blocks a move.
Cause: Recorder.Statement keeps only statements that name several tables, and check has no rule for a block that commits.
CONTROL=1 leaves the foreign key out."""
import time

from check_kit import SCHEMA
from rig import CONTROL, answer, cluster, connect, verdict

JOB = "DO $$ BEGIN FOR i IN 1..3 LOOP INSERT INTO orders (customer, number) VALUES (1, i); COMMIT; END LOOP; END $$"
with cluster("shared,s1", nodes=1, routers=1) as c:
    conn = connect(c.routers()[0])
    conn.execute(SCHEMA + ("" if CONTROL else "ALTER TABLE orders ADD FOREIGN KEY (customer) REFERENCES customers"))
    c("group", "create", "g", "--owner", "g", "--tables", "orders")
    for _ in range(6):
        conn.execute(JOB)
    time.sleep(2.5)
    check = c("check", "g", "--to", "s1", "--all", check=False)
    print(check.stdout)
    c("move", "g", "--to", "s1", check=False)
    got = answer(conn, JOB)
    verdict(got == "DO", f"check exits {check.returncode}, and the job then gets {got}")
