# A query from a row gets the placeholder's statistics

- **Found by** a model, in fixing [its kind](../dynamic-reads.md).
- **How it shows.** `reltuples`, `ispopulated` or `pg_stats` describe the placeholder, if the query's text is in a row.
- **Cause.** No router sees that text, and no function gives those columns.
- **Fix.** None yet.
- **Test.** `test/finds/sql/query-from-a-row-gets-the-placeholders-statistics.py`, which is expected to fail.
