# vacuumdb failed through a router

- **Found by** an outside test of clients, run by a model.
- **How it showed.** It stopped with `42501` at the first of cleave's own tables.
- **Cause.** It names every table in the catalog.
- **Fix.** `VACUUM` and `ANALYZE` of those succeed, and do nothing.
- **Test.** `test/finds/sql/vacuumdb-fails-through-a-router.py`.
- **Cost.** None.
