# A refreshed view was empty for an older snapshot

- **Found by:** An outside test of moves, run by a model.
- **How it showed:** A `REPEATABLE READ` report found no rows in a view over two stores.
- **Cause:** The view got a new file, and rows that were not frozen.
- **Fix:** The view's rule is pointed at the view itself for one real `REFRESH`, in the same transaction. An update of `pg_rewrite` alone does not make the backend read the rule again.
- **Test:** `test/finds/moves/refreshed-view-is-empty-for-an-older-snapshot.py`.
- **Cost:** The rows are written twice, unless the refresh is concurrent. The owner needs `SELECT` on the view.
