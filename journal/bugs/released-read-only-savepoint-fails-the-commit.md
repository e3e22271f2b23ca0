# A released read-only savepoint failed the commit

- **Found by** an outside test, run by a model.
- **How it showed.** A transaction of two stores got `25006` at `COMMIT`.
- **Cause.** Its `RELEASE` was still owed to the store that had to write the decision.
- **Fix.** It is sent first, if it ends a mode.
- **Cost.** One round trip, for those transactions.
- **Test.** `sql/released-read-only-savepoint-fails-the-commit.py`.
