# ONLY was ignored for a transaction's own deferred rows

- **Found by:** An outside test of hot rows, run by a model.
- **How it showed:** `SELECT` and `UPDATE` of `ONLY` a partitioned table found the transaction's pending row, and the update was stored.
- **Cause:** The shapes that a router recognizes took a table by its name alone.
- **Fix:** `ONLY` on a partitioned table is of no shape, so the statement runs in the store.
- **Test:** `test/finds/hot/only-is-ignored-for-own-deferred-rows.py`.
