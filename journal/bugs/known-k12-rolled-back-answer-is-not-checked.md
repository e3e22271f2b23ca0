# Rolled back answer is not checked

- **Found by:** An outside test of hot rows, run by a model.
- **How it showed:** "There was stock" was committed over a row that had been emptied (K12).
- **Cause:** A rollback to a savepoint dropped deferred statements, and with them the check of their answers.
- **Fix:** `SAVEPOINT` and `ROLLBACK TO` first run all that is pending. In a transaction that has already failed nothing can run, so the statements
  since the savepoint are dropped. No earlier one is pending then.
- **Test:** `test/finds/hot/known-k12-rolled-back-answer-is-not-checked.py`.
- **Cost:** A savepoint after the update makes its transaction a holder.
