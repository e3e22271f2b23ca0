# Reverse blocked by check that old rows fail

- **Found by:** An outside test of moves, run by a model.
- **How it showed:** The relay stopped for good, and `reverse` was refused.
- **Cause:** The relay lifted only a table's own checks, and only if one was `NOT VALID`.
- **Fix:** After a row has failed a check, the relay lifts every check of the table and of its domains, for its own transaction. That also covers a
  check that reads the clock. A group's first copy lifts only what is `NOT VALID`, or [not immutable](snapshot-outlives-declaration-and-move.md).
- **Same mistake:** From PostgreSQL 18 a `NOT NULL` can be `NOT VALID` too. The relay lifts that as well, and takes no such column for a key
  (`TestNullsOlderThanTheirConstraintArrive`).
- **Test:** `test/finds/moves/reverse-blocked-by-check-that-old-rows-fail.py`, and `TestTheRelayTakesEveryRowThatTheOwnerHas`.
- **Cost:** None while no row fails.
