#!/usr/bin/python3
# Expected to fail.
"""Under a client's savepoint, a function that spans stores locks a row, and then fails in a block whose handler is for another error. If it has used only
one store so far, the row stays locked until the client sends ROLLBACK TO. PostgreSQL frees it at the error. CONTROL=1 gives the block no handler.

Breaks T20. Cause: abortSubtransaction in internal/router/front/savepoint.go trusts a sole store that has failed to have undone the latest savepoint.
That one is the block's, which dropBlocks (routine.go) has only forgotten.
"""
from pair import pair
from rig import CONTROL, answer

HANDLER = "" if CONTROL else "EXCEPTION WHEN unique_violation THEN NULL;"
SCHEMA = f"""
CREATE TABLE a_stock (sku int PRIMARY KEY, free int CHECK (free >= 0)); INSERT INTO a_stock VALUES (1, 1), (2, 0); CREATE TABLE log (entry text);
CREATE FUNCTION take_both() RETURNS void LANGUAGE plpgsql AS $$
BEGIN
    UPDATE a_stock SET free = free - 1 WHERE sku = 1;
    BEGIN
        UPDATE a_stock SET free = free - 1 WHERE sku = 2;
        INSERT INTO log VALUES ('both');
    {HANDLER}
    END;
END $$
"""

with pair(SCHEMA, s2="") as p:
    others = p.connect()
    p.both("BEGIN; SELECT FROM a_stock; SAVEPOINT s")
    p.compare("SELECT take_both()", may_refuse=False)
    got, expected = (answer(conn, "SELECT free FROM a_stock WHERE sku = 1 FOR UPDATE NOWAIT") for conn in others)
    p.judge("another client's lock of the first row", expected, got)
    p.finish()
