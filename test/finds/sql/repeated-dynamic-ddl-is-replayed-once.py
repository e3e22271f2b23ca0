#!/usr/bin/python3
"""If a function runs a string of two DDL statements twice, and one of them changes nothing, every store runs the other twice.
The control runs the two statements as two strings."""
from pair import pair
from rig import CONTROL, verdict

SCHEMA = "CREATE TABLE a_stock (id int PRIMARY KEY, count int)"
STEPS = ["DROP TABLE IF EXISTS scratch", "ALTER TABLE a_stock ADD CHECK (count >= 0)"]
BODY = " ".join(f"EXECUTE '{sql}';" for sql in (STEPS if CONTROL else ["; ".join(STEPS)]))

with pair(SCHEMA, s2="") as p:
    p.compare(f"DO $$ BEGIN FOR i IN 1..2 LOOP {BODY} END LOOP; END $$")
    p.compare("ALTER TABLE a_stock DROP CONSTRAINT a_stock_count_check1")
    drift = p.cluster("reconcile", check=False)
    if drift.returncode:
        verdict(False, f"the stores disagree: {drift.stderr[:400]}")
    p.finish()
