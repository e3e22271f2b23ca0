# An error in a rewritten statement had no position

- **Found by:** An outside test.
- **Showed as:** psql could not point at a mistake in a statement with `CURRENT_TIMESTAMP`, in a transaction that began in another store.
- **Cause:** The store's position is in the router's rewrite, so it was dropped.
- **Fix:** It is traced to the same occurrence of that token in the client's text, if the message names the token and both texts have it equally often. Otherwise, and in a join between stores, it is still dropped.
- **Cost:** None.
- **Test:** `test/finds/sql/error-beside-a-time-keyword-loses-its-position.py`
