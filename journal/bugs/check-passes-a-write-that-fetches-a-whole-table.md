# `check` passed a write that fetched its whole table

- **Found by** an outside test with real applications, run by a model.
- **How it showed.** A one-row `UPDATE`, keyed by what a writing CTE returned, fetched 200,000 rows after a flip that `check` had let through.
- **Cause.** The router knew nothing of a write's `RETURNING` columns. The estimate took any filter with an unknown value for selective, `state <> ?` too.
- **Fix.** A returned column that the write's condition fixes, and that nothing can assign, narrows other fetches. Its table's fetched rows could not, since a write may meet a later version. The estimate for a table that is written or locked leaves out filters that only exclude values.
- **Test.** `test/finds/teams/check-passes-a-write-that-fetches-a-whole-table.py`.
