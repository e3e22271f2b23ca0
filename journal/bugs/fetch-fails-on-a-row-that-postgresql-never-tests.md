# A fetch failed on a row that PostgreSQL never tests

- **Found by:** An outside test, run by a model, which saw it once.
- **How it showed:** `22P02` or `22012` from a subquery's filter, where PostgreSQL runs that subquery for no row, as under `CASE`, or only for other keys.
- **Cause:** A fetch tests every filter that it can, before it is known whether the subquery will run.
- **Fix:** If a fetch with a cast, a division or a function in its filters fails with a data error, the statement starts over without those filters, and its home evaluates them as PostgreSQL does.
  If that would fetch too much, the first error stands.
- **Not chosen:** Never pushing such a filter into a subquery. A total over `amount::numeric > 5` would then fetch its whole table, or be refused.
- **What was missed at first:** The query that tells whether a guessed `LIMIT` was enough evaluates the filter too.
- **Test:** `test/finds/sql/fetch-fails-on-a-row-that-postgresql-never-tests.py`.
- **Cost:** A savepoint around such fetches, in the stores that the transaction has used before. A true error comes after a second, larger fetch.
