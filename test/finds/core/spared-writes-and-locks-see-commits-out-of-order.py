#!/usr/bin/python3
# Expected to fail.
"""Lone writes and locks by keys that are taken to need no check, or to have had one, find a cross-store commit without an earlier one. Breaks T3.

- FOR KEY SHARE waits for no update, so a list of keys has its snapshot's rows, and not their last writers' (lockAllKeys in internal/router/exec/order_writes.go).
- A STABLE function that scans the statement's own table leaves it counted as one key (isOther in KeysOf, internal/router/strategy/keys.go).
- A SELECT that passes its own result to a function which writes has its snapshot from Bind. That comes before the listing and the cut (queueWriteInOrder).
- A write that calls txid_current() or takes a transaction's advisory lock is not checked at all (startsOver).

Each scan here is under the statement's own snapshot, and not a volatile function's. See opposite.py for the race.
"""
import sys

sys.dont_write_bytecode = True
from opposite import judge
from wire import query

STORED = "SELECT sum(n) FROM totals"

judge("""CREATE FUNCTION all_paid() RETURNS int LANGUAGE plpgsql STABLE AS 'BEGIN RETURN (SELECT sum(paid) FROM invoices); END';
    CREATE FUNCTION keep(n bigint) RETURNS int LANGUAGE sql AS 'INSERT INTO totals VALUES (n) RETURNING n'""", {
    "FOR SHARE": (query("SELECT paid FROM invoices WHERE id IN (0, 1, 2) FOR SHARE"), ""),
    "FOR KEY SHARE": (query("SELECT paid FROM invoices WHERE id IN (0, 1, 2) FOR KEY SHARE"), ""),
    "an update by key with a STABLE function": (query("UPDATE invoices SET memo = all_paid() WHERE id = 0 RETURNING memo"), ""),
    "a lock by key with a STABLE function": (query("SELECT all_paid() FROM invoices WHERE id = 0 FOR UPDATE"), ""),
    "a SELECT that stores its result": (query("SELECT keep(sum(paid)) FROM invoices"), STORED),
    "an insert with txid_current": (query("INSERT INTO totals SELECT sum(paid) + 0 * txid_current() FROM invoices"), STORED),
    "an insert under an advisory lock": (query("INSERT INTO totals SELECT sum(paid) FROM invoices WHERE pg_try_advisory_xact_lock(7)"), STORED),
})
