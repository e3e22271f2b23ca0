# A trigger that fails for every row gave 40001 at COMMIT

- **Found by:** A test of batched triggers, run by a model.
- **How it showed:** The first order beside a hot row got `40001` at `COMMIT`, where PostgreSQL gives `42804`, `42601` or `23502` at the insert.
- **Cause:** The rehearsal tries only what depends on the row, and casts each value by force.
- **Fix:** The store parses the trigger's insert once, when the statement is studied. A query with no `INTO`, or a `NULL` for a column that forbids it, has the insert run at once.
- **What is left:** A variable of the wrong type, and a log whose sequence is behind its rows. The latter would take a look at the log's index in every rehearsal.
- **Test:** `test/finds/hot/inserts-with-code-get-one-postgres-answers.py`.
