# A REFRESH across stores ran under its caller's search_path

- **Found by:** An outside test of materialized views, run by a model.
- **How it showed:** From PostgreSQL 17, a function that depends on the path stored other rows. `CONCURRENTLY` also succeeded beside the session's open cursor, where PostgreSQL gives `55006`.
- **Cause:** Such a refresh runs as an `INSERT ... SELECT`.
- **Fix:** The view's store gets the restricted path meanwhile, and the router gives that error for the cursors that it has seen declared without `HOLD`.
- **Test:** `test/finds/sql/refresh-across-stores-has-the-callers-path.py`.
