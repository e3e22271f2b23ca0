# COPY TO in the old store was silently empty (K1)

- **Found by:** A reading of the manual against its promises, by a model.
- **How it showed:** `COPY table TO`, sent straight to a store that does not own the table, gave no rows or stale ones. `SELECT last_value` from its sequence gave 2147483647.
- **Cause:** `COPY` plans nothing and fires no trigger, and `CREATE STATISTICS` refuses a sequence, so neither met a read guard.
- **Fix:** A placeholder has an access method whose handler refuses a direct client, and a sequence is handed a read guard by its catalog rows. [The decision](../direct-reads.md) has what else was tried.
- **Test:** `test/finds/moves/direct-copy-of-old-store-is-silently-empty.py`.
