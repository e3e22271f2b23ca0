# A flip waits for an unrelated CREATE TABLE AS (N48)

- **Found by:** A reading of the project's records, by a model.
- **How it showed:** A flip waits, and names the transaction, for as long as one is open that has made or refreshed any relation.
- **Cause:** A move's steps shut out all DDL in the store, by one lock. A `REFRESH` took it too.
- **Fix:** In part. The refresh of a view of no group takes it no longer, at `READ COMMITTED`. For DDL the lock would have to go by groups, which was not tried. [Raising the version at the commit](open-ddl-holds-up-all-other-ddl.md) was, and the flip still waited.
- **Test:** `test/finds/moves/flip-waits-for-unrelated-refresh.py`. `moves/flip-waits-for-unrelated-create-table-as.py` is expected to fail.
