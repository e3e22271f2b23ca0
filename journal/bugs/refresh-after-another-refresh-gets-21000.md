# A refresh under an old snapshot got 21000

- **Found by:** An outside test of these fixes, run by a model.
- **How it showed:** At `REPEATABLE READ`, after another session's refresh of a view over two stores.
- **Cause:** The snapshot showed two rows of `pg_class` for the view.
- **Fix:** It gets `40001`. PostgreSQL would succeed, but such a snapshot cannot write that row.
- **Test:** `test/finds/moves/refresh-after-another-refresh-gets-21000.py`.
