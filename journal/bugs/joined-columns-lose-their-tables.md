# A join's columns were described with no table

- **Found by** an outside test of clients, run by a model.
- **How it showed.** JDBC's `getTableName` was empty.
- **Cause.** The home's tables are subqueries over arrays.
- **Fix.** The router writes each result's table and column into the description.
- **Later.** [Other statements](returned-columns-lose-their-tables.md).
- **Test.** `test/finds/sql/joined-columns-lose-their-tables.py`.
- **Cost.** None.
