# An update that ran ahead of its barrier had another xmin

- **Found by:** Comparing updates by key with one PostgreSQL, beside a transaction that was decided and still prepared. No release had it.
- **How it showed:** `xmin = pg_current_xact_id()::xid` was false of a row that the transaction had just updated, in the first store. And a short `lock_timeout` ran out behind a transaction that had committed.
- **Cause:** The update ran under a savepoint of the router's, and waited for its row where it would have waited for the barrier.
- **Fix:** A store's first statement takes no savepoint, and a miss begins that participant again. A holder's later update [claims](../xmin.md) its table as a batch does, or waits for the barrier. Any waits under a `lock_timeout` of less than 1 s.
- **Test:** `test/finds/sql/update-ahead-has-another-xmin.py`.
- **The rest of its kind:** [Other savepoints](writes-under-the-routers-savepoints-had-another-xmin.md).
