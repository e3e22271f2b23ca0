# A read-only transaction could not commit across stores, and lost its guard

- **Found by:** A reading of the router, by a model, and the trial of that lead.
- **How it showed:** `BEGIN READ ONLY` got `25006` at `COMMIT` once it had called functions that might write in two stores. So did `SET TRANSACTION READ ONLY` after writes to two.
  After a write to one, that statement let the write commit although the session had lost its advisory lock to another.
- **Cause:** The decision is a row, which such a transaction cannot insert. To avoid that, the guard of a session's lock was skipped in every read-only transaction.
- **Fix:** The router asks the stores. If none has given the transaction an id, it commits them one by one. Otherwise it prepares them all, the guard too, and stores the decision on a connection of its own.
- **Test:** `test/finds/core/read-only-transaction-commits-across-stores.py`.
- **Cost:** A query in each store for such a transaction. One that has an id and cannot be prepared still gets `25006`, with nothing applied.
