# A report that groups `pg_class` by `oid` got `42803`

- **Found by** an outside test of clients, run by a model.
- **How it showed.** Once the database is split, if it names `reltuples`.
- **Cause.** The subquery that stands for `pg_class` has no primary key.
- **Fix.** The columns that the statement names are added to that `GROUP BY`. By reading, `c.*` still fails.
- **Test.** `test/finds/sql/valid-reports-fail-after-a-split.py`.
