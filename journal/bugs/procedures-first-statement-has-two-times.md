# A procedure's first statement had two times

- **Found by:** The project's own records (N23).
- **How it showed:** In a procedure that commits, `statement_timestamp()` was microseconds after the first `now()`.
- **Cause:** The store takes one at Parse and the other at Execute. A signed time lasts one transaction, and nothing may precede the `CALL` in its pipeline.
- **Fix:** The `CALL` is parsed beforehand, so its Bind begins the transaction. `pg_cursors` keeps that moment for as long as the procedure runs, and `statement_timestamp()` reads it there.
- **Left:** By reading, those microseconds remain in a parallel worker, after the procedure's `RESET ALL`, and in a `CALL` that has a word such as `'now'`.
- **Test:** `sql/procedures-first-statement-has-two-times.py`.
- **Cost:** Two round trips for such a `CALL`, if it may read that time.
