# Valid statements failed with errors that blamed the client

- **Found by** an outside test of SQL across stores, run by a model.
- **How it showed.** 42P01 for `excluded` in a subquery, 42803 for a primary key in brackets or in every grouping set, 22P02 for a cast outside a `MATERIALIZED` CTE, 23503 for a `serial` column with a key.
- **Cause.** `excluded` was in no scope, only bare columns counted as grouped, filters passed every fence, and only explicit defaults were seen.
- **Fix.** `excluded` has a scope. The rest are in [the rollup](rollup-subtotals-lose-their-null.md) and [the CTE](for-update-in-cte-leaves-rows-unlocked.md). A violation while a column with such a key is added becomes the documented refusal.
- **Test.** `test/finds/sql/valid-statements-fail-with-false-errors.py`; cases of `TestChosenStatements`.
- **Cost.** None.
