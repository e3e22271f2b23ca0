#!/usr/bin/python3
"""A team's application is connected straight to its store (step 1 of "Let a team take its store") and runs its migrations there: a sequence for invoice numbers,
and a queue table. `cleave release` silently drops both. The sequence's confirmed position is lost, so that the application's next CREATE ... IF NOT EXISTS gives
numbers twice. Breaks T3 (no id twice) and deploy.md: each side loses only "the other's tables".

cleave.keep_own_group takes every relation in no group for a placeholder of the first store's, and drop_placeholders spares only a table that has rows at that
moment. Release does not look at the store's record of direct DDL, as a flip does. CONTROL=1 runs the migration through a router.
"""
import sys

sys.dont_write_bytecode = True
from opskit import own_file, release
from rig import CONTROL, answer, cluster, connect, verdict

SEQUENCE, BILL = "CREATE SEQUENCE IF NOT EXISTS bill_number", "INSERT INTO bill VALUES (nextval('bill_number'))"
MIGRATION = SEQUENCE + "; CREATE TABLE bill_queue (number int)"

with cluster(nodes=1, routers=1) as c:
    connect(c.routers()[0]).execute("CREATE TABLE bill (number int);" + (MIGRATION if CONTROL else ""))
    c.split("billing", "bill*" + (",bill_number" if CONTROL else ""), "s1")
    team = connect(c.primary("s1")["dsn"])
    if not CONTROL:
        team.execute(MIGRATION)
    team.execute(f"{BILL}; {BILL}; INSERT INTO bill_queue VALUES (1); DELETE FROM bill_queue")
    with own_file(c, "s1") as theirs:
        if release(c, theirs):
            verdict(True, "the release was refused")
        team.execute(f"{SEQUENCE}; {BILL}")
        got, expected = [answer(team, "TABLE bill"), answer(team, "TABLE bill_queue")], [[(1,), (2,), (3,)], []]
        verdict(got == expected, f"expected {expected}, got {got}")
