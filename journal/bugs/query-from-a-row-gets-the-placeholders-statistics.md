# A query from a row gets the placeholder's statistics

- **Found by** a model, in fixing [its kind](../dynamic-reads.md).
- **How it shows.** `reltuples` or `ispopulated` describe the placeholder, if the query's text is in a row.
- **Cause.** No router sees that text, and no function gives those columns.
- **Fix.** None for those: [each way has failed](../dynamic-reads.md#what-no-store-can-see). `pg_stats` and its kin were wrong too. They call `row_security_active`, which now has the store refuse them,
  through a view too. `dynamic-sql-gets-the-placeholders-statistics.py` tests that.
- **Test.** `test/finds/sql/query-from-a-row-gets-the-placeholders-statistics.py`, which is expected to fail.
