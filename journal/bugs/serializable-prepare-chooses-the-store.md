# Preparing a statement chose a SERIALIZABLE transaction's store

- **Found by:** Playing 34 statements in four ways against the last release, after [a Parse came to take the snapshot](parse-takes-no-snapshot.md).
- **Showed as:** `0A000` for a transaction that prepared a statement of one store, and used only another's tables. The release served it. Under a default of `REPEATABLE READ`, a `DECLARE` that was prepared with a Flush was also served outside a block.
- **Cause:** The Parse counted as a use of its tables.
- **Fix:** The prepared statement's store is only expected. The first use of another gets `40001`, and that shape then takes a cut of all. A cut at every Parse would slow the drivers that prepare each statement.
- **Test:** `test/finds/sql/serializable-prepare-chooses-the-store.py`
