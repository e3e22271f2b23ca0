# Some small answers fetch whole tables

- **Found by** the project's own records.
- **How it showed.** `LIMIT` beside `FOR UPDATE` or on `UNION ALL`, `NOT IN` and recursive CTEs got 54000 once a table had over 128 MiB.
- **Cause.** No [narrowing](../narrowing.md) covered those forms.
- **Fix.** Each arm of a `UNION ALL` gets the top of the whole. `NOT IN` fetches the rows that equal a tested value or are NULL, and all if a tested value is NULL. A locking query gets a guessed top.
  The test of that guess takes the query's locks, so the statement itself finds as many rows again. A recursive CTE still narrows nothing, and `cleave check` blocks the flip for it. It used to give no estimate for one, because it took a selected constant for text.
- **Test.** `test/finds/sql/small-answers-fetch-whole-tables.py`; three forms of `TestRandomForms`; `TestFetchesWhatPostgreSQLReads`; `internal/move/check/joins_test.go`.
- **Cost.** A locking query with `LIMIT` takes one more round trip. If a row that it skipped comes free within that, it returns that row and also keeps the lock on the next. As a subquery it locks all its rows, even if the statement reads fewer.
