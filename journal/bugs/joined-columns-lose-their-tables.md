# A join's columns were described with no table

- **Found by** an outside test of clients, run by a model.
- **How it showed.** JDBC's `getTableName` was empty.
- **Cause.** The home's tables are subqueries over arrays.
- **Fix.** The router writes each result's table and column into the description.
- **Left.** By reading, not in `RETURNING`, a cursor's `FETCH`, or behind a `*` over a function or a temporary table.
- **Test.** `test/finds/sql/joined-columns-lose-their-tables.py`.
- **Cost.** None.
