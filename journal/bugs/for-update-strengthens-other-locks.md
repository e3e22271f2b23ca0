# FOR UPDATE strengthens the transaction's other locks

- **Found by** an outside try at breaking the fixes, run by a model.
- **How it showed.** Weaker locks on other parents become `FOR UPDATE`, so others wait, skip those rows or get 55P03.
- **Cause.** [The search for locked rows](../parent-locks.md) told its own by locking them again, and SQL cannot see the strength of a lock.
- **Fix.** The search locks in a subtransaction that it rolls back, and takes only the rows whose `xmax` that left alone. Searching with `FOR KEY SHARE` would take the rows that others have updated for its own.
- **Test.** `test/finds/sql/for-update-strengthens-other-locks.py`.
- **Cost.** A row that the transaction has locked weakly and then updated still holds off its children.
