# New columns came under an old description

- **Found by** an outside test of clients, run by a model.
- **How it showed.** JDBC read a price of 200 as 4641240890982006784.
- **Cause.** A statement whose portal alone was described had no description to compare, and `EXECUTE` compared none.
- **Fix.** Every named statement has one. Each run also asks its store for the portal's description, and drops the rows if that differs.
- **Test.** `test/finds/clients/prepared-query-returns-new-columns-under-old-description.py`, and "prepared rows" in `TestSessionsKeepTheirOwnState`.
- **Cost.** One more message each way in the same round trip.
- **Also.** At first a lone `UPDATE ... RETURNING` was refused after it had committed in its own pipeline. The test caught that. No write commits that way now.
