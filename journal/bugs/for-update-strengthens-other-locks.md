# FOR UPDATE strengthens the transaction's other locks

- **Found by** an outside try at breaking the fixes, run by a model.
- **How it showed.** Weaker locks on other parents become `FOR UPDATE`, so others wait, skip those rows or get 55P03.
- **Cause.** [The search for locked rows](../parent-locks.md) tells its own by locking them again, and SQL cannot see the strength of a lock.
- **Fix.** Still open. Searching with `FOR KEY SHARE` would take the rows that others have updated for its own.
- **Test.** `test/finds/sql/for-update-strengthens-other-locks.py`, which is expected to fail.
- **Cost.** It came with the fix that keeps children off locked parents, which was the worse bug.
