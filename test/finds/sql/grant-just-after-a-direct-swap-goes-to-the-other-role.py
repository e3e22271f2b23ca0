#!/usr/bin/python3
"""Two roles swap names on a direct connection, and a GRANT comes through a router before the other store has followed. There it goes to the
other role, for good: that one can write a moved table, and the grantee cannot. CONTROL=1 swaps the names through the router."""
import time

from pair import pair
from rig import CONTROL, answer, connect, verdict

with pair("CREATE TABLE a_t (id int); CREATE ROLE ann; CREATE ROLE bob", s2="") as p:
    first, later = (connect(p.cluster.primary(store)["dsn"]) for store in ("shared", "s1"))
    ann = "SELECT 'ann'::regrole::oid"
    before = answer(later, ann)
    (p.ours if CONTROL else first).execute("ALTER ROLE ann RENAME TO x; ALTER ROLE bob RENAME TO ann; ALTER ROLE x RENAME TO bob")
    deadline = time.monotonic() + 60
    while answer(p.ours, "GRANT INSERT ON a_t TO ann") == "ERROR 40001" and time.monotonic() < deadline:
        time.sleep(0.5)
    while answer(later, ann) == before and time.monotonic() < deadline:
        time.sleep(0.1)
    got = []
    for role in "ann", "bob":
        p.ours.execute(f"SET ROLE {role}")
        got.append(answer(p.ours, "INSERT INTO a_t VALUES (1)"))
    verdict(got == ["INSERT 0 1", "ERROR 42501"], f"expected that ann may insert and bob may not, got {got}")
