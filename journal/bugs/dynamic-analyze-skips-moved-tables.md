# A dynamic ANALYZE skipped moved tables

- **Found by** an outside test of clients, run by a model.
- **How it showed.** `EXECUTE 'ANALYZE t'` succeeded, and had analysed only the placeholder.
- **Cause.** It meets no guard and fires no event trigger.
- **Fix.** It keeps a lock, so the check for a dynamic `LOCK` now runs for it too, and refuses it. The placeholder's `reltuples` is not rolled back.
- **Test.** `test/finds/sql/dynamic-analyze-skips-moved-tables.py`.
- **Cost.** Two reads of `pg_locks` for such a statement. A job that analyses moved tables must send `ANALYZE` itself.
