# A cancel at the end of a commit halved a transaction

- **Found by:** An outside test of commits and the barrier, run by a model.
- **Showed as:** The decider committed, raised `57014` while it logged the statement, and the prepared half was rolled back.
- **Cause:** Any error counted as a refusal.
- **Fix:** `COMMIT`'s and `PREPARE`'s tag outranks a later error, and a cancelled decision, a batch's too, is looked up in the decider.
- **Test:** `test/finds/core/cancel-at-end-of-commit-halves-a-transaction.py`
- **Cost:** None.
