#!/usr/bin/python3
# Expected to fail.
"""A client reads its transaction's id and its new row's xmin, and finds them equal. 0A000 would be right too. CONTROL=1 moves nothing."""
from pair import REFUSED, pair
from rig import CONTROL, answer, verdict

with pair("CREATE TABLE a_p (k int)", "" if CONTROL else "a_*", "") as p:
    for attempt in range(2):  # the stores' ids could be equal once by chance
        p.ours.execute("SELECT txid_current()")
        p.ours.execute("BEGIN")
        own, xmin = (answer(p.ours, sql) for sql in ("SELECT pg_current_xact_id()::xid", "INSERT INTO a_p VALUES (1) RETURNING xmin"))
        p.ours.execute("ROLLBACK")
        if xmin not in (own, REFUSED):
            verdict(False, f"the id is {own}, and xmin {xmin}")
    verdict(True, "they are equal")
