#!/usr/bin/python3
"""A REPEATABLE READ report lifts a timeout of its session, outlasts it, and then reads a store that it has not used yet.
It must still show that timeout if it has kept it. It takes CLEAVE_NEWER_PG_BIN. CONTROL=1 runs at READ COMMITTED."""
import os
import time

os.environ["CLEAVE_PG_BIN"] = os.environ["CLEAVE_NEWER_PG_BIN"]
from pair import pair
from rig import CONTROL, answer

BEGIN = "BEGIN" if CONTROL else "BEGIN ISOLATION LEVEL REPEATABLE READ"
IDLE, WHOLE, LIMIT = "idle_in_transaction_session_timeout", "transaction_timeout", 3
CASES = (  # the session's timeout, its seconds, and the report's opening
    (IDLE, LIMIT, f"SET LOCAL {IDLE} = 0; TABLE a_orders"),
    (WHOLE, LIMIT, f"SET LOCAL {WHOLE} = 0; TABLE a_orders"),
    (WHOLE, LIMIT, f"SET {WHOLE} = 0; SELECT 1"),
    (WHOLE, 600, "TABLE a_orders"),
)

with pair("CREATE TABLE a_orders (id int PRIMARY KEY); CREATE TABLE b_invoices (id int PRIMARY KEY); INSERT INTO b_invoices VALUES (1)") as p:
    p.both(f"{BEGIN}; TABLE a_orders; TABLE b_invoices; COMMIT")
    reports = [p.connect() for _ in CASES]
    for conns, (name, seconds, opening) in zip(reports, CASES):
        for conn in conns:
            conn.execute(f"SET {name} = '{seconds}s'")
            conn.execute(f"{BEGIN}; {opening}")
    time.sleep(LIMIT + 1)
    for (ours, theirs), (name, _, opening) in zip(reports, CASES):
        last = f"SELECT id, current_setting('{name}') FROM b_invoices"
        p.judge(opening, answer(theirs, last), answer(ours, last))
    p.finish()
