# `GROUP BY` the key of a table with heirs split its groups

- **Found by** an outside test of the core, run by a model.
- **How it showed.** Sums were too small.
- **Cause.** The router adds dependent columns to `GROUP BY`, but a primary key does not cover heirs. It also took a result's name in `ORDER BY` for such a column.
- **Fix.** That name no longer counts. A column that is truly selected so is refused, since PostgreSQL takes it from any row.
- **Test.** `test/finds/sql/group-by-key-of-inherited-table-splits-groups.py`.
- **Cost.** None.
