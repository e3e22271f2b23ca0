#!/usr/bin/python3
# Expected to fail.
"""A write that is a whole transaction finds a cross-store commit without an earlier one, if its Execute has a row limit. JDBC's executeUpdate
and asyncpg's fetchval send a limit of 1, so none of their writes is checked. The same statement with no limit is right. Breaks T3.

scannedByLoneWrite (internal/router/exec/order_writes.go) leaves out every portal that is not bare, and execute (internal/router/front/extended.go)
keeps the limit even for a write that returns no rows. A Flush or a Close between Execute and Sync has the same effect, since r.Alone asks
only for the very next message. See opposite.py for the race.
"""
import sys

sys.dont_write_bytecode = True
from opposite import judge
from wire import FLUSH, SYNC, bind, describe, execute, parse

INSERT, STORED = "INSERT INTO totals SELECT sum(paid) FROM invoices", "SELECT sum(n) FROM totals"


def sent(sql: str, rows: int, then: bytes = b"") -> bytes:
    return parse(sql) + bind() + describe() + execute(rows=rows) + then + SYNC


judge("", {
    "an insert with no limit": (sent(INSERT, 0), STORED),
    "an insert with a limit": (sent(INSERT, 1), STORED),
    "an insert that returns its row": (sent(INSERT + " RETURNING n", 1), STORED),
    "an update with a limit": (sent("UPDATE invoices SET memo = paid WHERE paid > 0", 1), "SELECT sum(memo) FROM invoices"),
    "an insert with a Flush before its Sync": (sent(INSERT, 0, FLUSH), STORED),
})
