#!/usr/bin/python3
"""A row's xmin is compared with its transaction's id, which an earlier statement has stored or read.

CONTROL=1 moves nothing.
"""
from pair import pair
from rig import CONTROL, answer

with pair("CREATE TABLE a_p (k int, tx xid8 DEFAULT pg_current_xact_id()); INSERT INTO a_p VALUES (1), (2)", "" if CONTROL else "a_*", "") as p:
    p.both("BEGIN; INSERT INTO a_p VALUES (3); SAVEPOINT s")
    p.compare("SELECT count(*) FROM a_p WHERE k = 3 AND xmin = tx::xid")
    p.both("ROLLBACK TO s; RELEASE s")  # a refusal has failed the transaction
    right, got = (answer(conn, f"DELETE FROM a_p WHERE NOT xmin = '{answer(conn, 'SELECT pg_current_xact_id()::xid')[0][0]}'") for conn in (p.theirs, p.ours))
    if got != "ERROR 0A000":
        p.judge("a sweep in two statements", right, got)
    p.finish()
