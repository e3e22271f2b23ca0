#!/usr/bin/python3
"""A migration or an import ends its transaction with a bare ANALYZE. That locks cleave's own tables too, until the commit. Meanwhile another client's commit in two stores
waits 10 s and gets 40001, "a store could not be reached", unless its tables are marked already. Then the import's own COMMIT waits for its own lock, and fails so at every try.

Promise: T1, E10, and no 40001 without a fault.
Cause: ANALYZE takes SHARE UPDATE EXCLUSIVE on cleave.marks (router/ddl/maintenance.go), and marking, on another connection, needs a lock that conflicts. CONTROL=1 names the table.
"""
from pair import pair
from rig import CONTROL, answer

with pair("".join(f"CREATE TABLE {t} (id int PRIMARY KEY);" for t in ("t", "a_t", "imported")), s2="") as p:
    p.both("BEGIN; INSERT INTO imported SELECT generate_series(1, 1000); ANALYZE" + " imported" * CONTROL)
    got, expected = (answer(conn, "INSERT INTO t VALUES (1); INSERT INTO a_t VALUES (1)") for conn in p.connect())
    p.judge("another client's commit", expected, got)
    p.compare("COMMIT")
    p.finish()
