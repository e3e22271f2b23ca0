# An error under a savepoint kept its row locks

- **Found by** an outside test of faults, run by a model.
- **How it showed.** After `23503` from a key between stores, other writers waited until the client sent `ROLLBACK TO`.
- **Cause.** Only a store that raised an error aborted its subtransaction. So the router's own errors, and those of another store, left locks.
- **Fix.** After any error the router rolls each store, and the deferred writes, back to the latest savepoint.
- **Test.** `test/finds/sql/key-error-keeps-its-transactions-row-locks.py`.
- **Cost.** After an error under a savepoint, a round trip to each store that has been used since that savepoint.
