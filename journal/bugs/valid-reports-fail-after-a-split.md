# A report that groups `pg_class` by `oid` gets `42803` (open)

- **Found by** an outside test of clients, run by a model.
- **How it showed.** Once the database is split, if it names `reltuples`.
- **Cause.** The subquery that stands for `pg_class` has no primary key.
- **Fix.** None has been tried.
- **Test.** `test/finds/sql/valid-reports-fail-after-a-split.py`, which is expected to fail.
