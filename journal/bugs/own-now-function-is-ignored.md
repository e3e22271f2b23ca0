# An application's own `now()` was ignored

- **Found by:** An outside test of clients and SQL, run by a model.
- **How it showed:** With `search_path = frozen, pg_catalog`, joins and moved functions called PostgreSQL's `now()`.
- **Cause:** cleave rewrites calls of `now()` and seven other functions by their name, in statements and in stored code, where the path is not known yet.
- **Fix:** Once the database is split, a statement that would reach such a function ahead of `pg_catalog` is refused.
- **Test:** `test/finds/sql/own-now-function-is-ignored.py`.
- **Cost:** It must be called with its schema. Dynamic SQL is not rewritten, and needs no refusal.
