# Preparing a query takes no snapshot

- **Found by:** Comparing the first statements of `REPEATABLE READ` transactions with one PostgreSQL.
- **Showed as:** A row that was committed between a driver's Parse and the first query. The same held for the Bind of a write, at `SERIALIZABLE`, and in an implicit transaction that stops at a Flush.
- **Cause:** Only a statement that ran counted as a query.
- **Fix:** A Parse or Bind takes the snapshot, unless its statement is about to run or its transaction to end. At `READ COMMITTED` it fixes the isolation level.
- **Test:** `test/finds/sql/parse-takes-no-snapshot.py`
