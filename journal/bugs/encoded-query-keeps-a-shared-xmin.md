# An encoded query showed a shared xmin (N17)

- **Found by:** The project's own reading of [the search of rows](query-from-a-row-keeps-a-shared-xmin.md).
- **How it showed:** Eight orders seemed to be one transaction, in a procedure that commits, a held cursor or an error.
- **Cause:** No count of scans followed those three. The router searched rows for the name instead, and missed a text that was encoded, uncommitted or closed to the client.
- **Fix:** The search is gone. A store's counts outlast a rollback, so after an error it rolls back as far as the client would have to, counts, and fails the transaction again.
  A held cursor or a committing procedure with computed SQL is refused beforehand if its store has batched any table that is not under `row_versions`. While one runs, no table there has its first batch.
- **Not chosen:** A read guard on each batched table would refuse only what scans one. But some eight places take any statistics object of cleave's for a placeholder's guard, the flip's among them.
  Trusting the search for texts that come unchanged from rows leaves a row that is written while the procedure runs.
- **Cost:** Such a procedure now needs `row_versions` after a sale in its store, even if it reads no batched table. Each call takes three more round trips, and an error of computed SQL up to two.
- **Test:** `test/finds/hot/encoded-query-keeps-a-shared-xmin.py`.
